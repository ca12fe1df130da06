package stores

import (
	"context"
	"fmt"
	"sync"
	"time"

	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

const statusTimeout = 2 * time.Second

// ListStatus asks every store of the directory about itself.
func (s *Supervisor) ListStatus(ctx context.Context) []protocol.StoreStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	directory := s.GetDirectory()
	list, intakeLinks := make([]protocol.StoreStatus, len(directory.Stores)), directory.GetIntakeLinks()
	var group sync.WaitGroup
	for index, listed := range directory.Stores {
		group.Go(func() {
			response, err := s.config.Exchange(ctx, listed.Address, listed.Name, placement.Assignment{})
			status := protocol.StoreStatus{
				Name: listed.Name, Address: listed.Address, Replica: listed.Replica, IsLeaving: listed.IsLeaving, IsDrained: listed.IsDrained,
				IsAbandoned: listed.IsAbandoned, StoreUsage: response.StoreUsage, IsUnreachable: err != nil, UnreachablePeers: response.UnreachablePeers,
				IntakeLinkMbit: intakeLinks[listed.Name],
			}
			switch {
			case err != nil:
				status.Problem = err.Error()
			case response.DiskError != "":
				status.Problem = response.DiskError
			case listed.IsUnavailable || response.Instance != listed.Instance || response.Revision < directory.Revision:
				status.Problem = "it is waiting for the leader's assignment"
			case response.MissingCount > 0:
				status.Problem = fmt.Sprintf("it is fetching %d missing payloads", response.MissingCount)
			}
			list[index] = status
		})
	}
	group.Wait()
	return list
}
