package aggregator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/store"
)

// A question about an upload is repeated for admissionRetryPeriod, which outlasts an election, so that the member need not upload again.
const (
	admissionRetryPeriod   = 5 * time.Second
	admissionRetryInterval = 100 * time.Millisecond
)

// uploadHandler serves protocol.RouteSubmitUpdate in an aggregator that is a store.
type uploadHandler struct {
	intake       *store.Intake
	client       *client.Client
	coordinators *coordinatorSet
}

func (h *uploadHandler) serveUpdate(writer http.ResponseWriter, request *http.Request) error {
	run := request.PathValue("run")
	if new(protocol.RunID).UnmarshalText([]byte(run)) != nil { // A coordinator refuses and logs it. The quotation marks keep ".." a segment.
		run = url.PathEscape(fmt.Sprintf("'%.40s'", run))
	}
	receipt, err := h.intake.ReceiveUpdate(writer, request, func(ctx context.Context, upload placement.Upload) (placement.Admission, error) {
		return h.admitUpload(ctx, run, upload)
	})
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(receipt) // The member has gone or will retry.
	return nil
}

// admitUpload asks the nearest coordinator that answers.
func (h *uploadHandler) admitUpload(ctx context.Context, run string, upload placement.Upload) (admission placement.Admission, err error) {
	for start := time.Now(); ; {
		for _, address := range h.coordinators.listNearestFirst() {
			attemptContext, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(h.coordinators.departures.WatchServer(address), cancel)
			admission, err = h.client.AdmitUpload(attemptContext, address, run, upload)
			stop()
			if cancel(); err == nil || ctx.Err() != nil {
				return admission, err
			}
			h.coordinators.recordHeartbeat(address, heartbeatTimeout) // It comes last until its next heartbeat succeeds.
		}
		if time.Since(start) > admissionRetryPeriod || !wait.SleepForDuration(ctx, admissionRetryInterval) {
			// The chain omits err, because a refusal of this store is no refusal of the member.
			return admission, fmt.Errorf("no coordinator answers this store: %s", err.Error())
		}
	}
}
