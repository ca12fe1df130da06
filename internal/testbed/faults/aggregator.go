package faults

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/aggregator"
	"sparsemerge/internal/client"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/httpserver"
	"sparsemerge/internal/platform/identity"
)

// ServeWrongSums kills an aggregator and, with its address and credentials, serves one that reports one partition of
// each session as empty. Its sums are well-formed and wrong. answered closes when it has returned sums; heal restarts the real process
// with a new certificate, which ends its exclusion.
func (b *Testbed) ServeWrongSums(target *Target) (answered <-chan struct{}, heal func() error, err error) {
	credentials, err := identity.LoadCredentials(target.Node.Directory)
	if err != nil {
		return nil, nil, err
	}
	restart, logger := KillTargets(target), slog.New(slog.DiscardHandler)
	httpClient := client.NewHTTPClient(credentials.GetClientTLS(), client.TransportOptions{DialContext: b.Network.GetDialer(target.Name)})
	server := aggregator.NewServer(aggregator.ServerConfig{
		Address: target.Node.Address, Coordinators: b.Cluster.Operator.Client.GetCoordinators(), Client: httpClient, PeerClient: httpClient,
		HasLease: func() bool { return true }, Logger: logger,
	})
	answeredContext, reportAnswer := context.WithCancel(context.Background())
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		server.NewHandler().ServeHTTP(&partitionDropper{ResponseWriter: writer, reportAnswer: reportAnswer}, request)
	})
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() error { return server.RunHeartbeats(ctx) })
	group.Go(func() error {
		return httpserver.ServeNode(ctx, target.Node.Address, nil, credentials, handler, logger)
	})
	return answeredContext.Done(), func() error {
		cancel()
		reportAnswer()
		defer httpClient.CloseIdleConnections()
		stopError := group.Wait()
		_, err := provision.ReissueCertificate(b.Cluster.Directory, b.Cluster.Operator.Cluster, credentials.Name)
		return errors.Join(stopError, err, restart())
	}, nil
}

// partitionDropper empties the first frame of a response to shard.RouteMerge that has sums.
type partitionDropper struct {
	http.ResponseWriter
	reportAnswer func()
	hasDropped   bool
}

func (d *partitionDropper) Unwrap() http.ResponseWriter { return d.ResponseWriter }

func (d *partitionDropper) Write(content []byte) (int, error) {
	frame, err := shard.ReadFrame(bytes.NewReader(content))
	if err != nil || d.hasDropped || frame.Partition < 0 || len(frame.Content) == 0 {
		return d.ResponseWriter.Write(content)
	}
	defer d.reportAnswer()
	d.hasDropped, frame.Content = true, nil
	_, err = d.ResponseWriter.Write(shard.EncodeFrame(frame))
	return len(content), err
}
