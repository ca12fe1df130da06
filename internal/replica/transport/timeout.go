package transport

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"sparsemerge/internal/platform/wait"
)

const heartbeatInterval = time.Second

// interruptOnCancel makes a handler's blocked reads and writes fail when ctx ends.
// The handler must call stop before it returns.
func interruptOnCancel(ctx context.Context, writer http.ResponseWriter) (stop func()) {
	controller, interrupted := http.NewResponseController(writer), make(chan struct{})
	cancel := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		_ = errors.Join(controller.SetReadDeadline(time.Now()), controller.SetWriteDeadline(time.Now())) // fails if already closed
	})
	return func() {
		if !cancel() {
			<-interrupted
		}
	}
}

// startHeartbeats sends "102 Processing" until stop is called, so that the requester does not take the wait for this
// replica's disk for a failure of the link.
func startHeartbeats(writer http.ResponseWriter) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var sender sync.WaitGroup
	sender.Go(func() {
		for wait.SleepForDuration(ctx, heartbeatInterval) {
			writer.WriteHeader(http.StatusProcessing)
		}
	})
	return func() {
		cancel()
		sender.Wait()
	}
}
