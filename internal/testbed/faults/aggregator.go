package faults

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/aggregator"
	"sparsemerge/internal/client"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/httpserver"
	"sparsemerge/internal/platform/identity"
)

// ServeWrongSums kills an aggregator and, with its address and credentials, serves one that omits an update from each
// batch. Its sums are well-formed and wrong. answered closes when it has returned sums; heal restarts the real process.
func (b *Testbed) ServeWrongSums(target *Target) (answered <-chan struct{}, heal func() error, err error) {
	credentials, err := identity.LoadCredentials(target.Node.Directory)
	if err != nil {
		return nil, nil, err
	}
	restart, logger := KillTargets(target), slog.New(slog.DiscardHandler)
	httpClient := client.NewHTTPClient(credentials.GetClientTLS(), client.TransportOptions{DialContext: b.Network.GetDialer(target.Name)})
	server := aggregator.NewServer(aggregator.ServerConfig{
		Address: target.Node.Address, Coordinators: b.Cluster.Operator.Client.GetCoordinators(), Client: httpClient, PeerClient: httpClient, Logger: logger,
	})
	answeredContext, reportAnswer := context.WithCancel(context.Background())
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == shard.SumsPath {
			defer reportAnswer()
		} else if err := omitFirstUpdate(request); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		server.NewHandler().ServeHTTP(writer, request)
	})
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() error { return server.RunHeartbeats(ctx) })
	group.Go(func() error {
		return httpserver.ServeNode(ctx, target.Node.Address, credentials, handler, logger)
	})
	return answeredContext.Done(), func() error {
		cancel()
		reportAnswer()
		defer httpClient.CloseIdleConnections()
		return errors.Join(group.Wait(), restart())
	}, nil
}

// omitFirstUpdate replaces the first frame of a request to shard.UpdatesPath with an empty update.
func omitFirstUpdate(request *http.Request) error {
	parameterCount, parseError := strconv.Atoi(request.URL.Query().Get("parameters"))
	body, readError := io.ReadAll(request.Body)
	partitioning, err := codec.NewPartitioning(parameterCount)
	if err := errors.Join(parseError, readError, err); err != nil || len(body) == 0 {
		return err
	}
	empty, err := codec.EncodeUpdate(partitioning, codec.Entries{})
	body = slices.Concat(shard.AppendFrame(nil, empty), body[shard.FrameLengthSize+binary.LittleEndian.Uint32(body):])
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return err
}
