package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/identity"
)

// signRevocations makes the later requests carry committed revocations with the authority's signature.
func (o *Operator) signRevocations(revocations protocol.Revocations) error {
	signed, err := provision.SignRevocations(o.Directory, o.Cluster, revocations)
	if err != nil {
		return err
	}
	return o.Credentials.AddSignedRevocations(signed)
}

// listReplacedCoordinators returns the names of the coordinators that the cluster file has listed, and that are no members.
// A replacement takes the next id, and keeps the number of its replica.
func (o *Operator) listReplacedCoordinators(ctx context.Context) (names []string, _ error) {
	var ids []uint64
	var newestID uint64
	for _, server := range o.Cluster.Coordinators {
		ids, newestID = append(ids, server.GetCoordinatorReplica()), max(newestID, server.ID)
	}
	for id := slices.Max(ids) + 1; id < newestID; id++ {
		ids = append(ids, id)
	}
	status, err := o.Client.GetStatus(ctx)
	for _, id := range ids {
		name := identity.FormatNodeName(identity.RoleCoordinator, id)
		if o.IsFormerCoordinator(name) && !slices.ContainsFunc(status.Replicas, func(replica protocol.ReplicaStatus) bool { return replica.ID == id }) {
			names = append(names, name)
		}
	}
	return names, err
}

// commitStoredRevocations repeats the revocations of the cluster directory, because reinstalled coordinators may have none.
// It adds the coordinators whose replacement was incomplete when the cluster was lost.
func (o *Operator) commitStoredRevocations(ctx context.Context) error {
	stored, err := provision.ReadRevocations(o.Directory, o.Cluster)
	if err != nil {
		return err
	}
	names, err := o.listReplacedCoordinators(ctx)
	for _, name := range names {
		stored, _ = stored.ComputeUnion(protocol.Revocations{name: identity.PermanentCutoff})
	}
	if err != nil || len(stored) == 0 {
		return err
	}
	revocations := protocol.Revocations{}
	for name, cutoff := range stored {
		if cutoff.Equal(identity.PermanentCutoff) { // The cluster refuses a future cutoff. A former coordinator gets no later certificate.
			if cutoff, err = provision.GetNextValidityStart(o.Directory); err != nil {
				return err
			}
		}
		revocations[name] = cutoff
	}
	return o.Client.AddRevocations(ctx, revocations)
}

// fetchRevocations returns the committed revocations, but only after a majority of the coordinators has answered. One of those
// then has reported every revoked coordinator, which could otherwise supply false revocations for permanent storage.
func (o *Operator) fetchRevocations(ctx context.Context) (_ protocol.Revocations, isKnown bool) {
	answers := slices.DeleteFunc(o.probeReplicas(ctx), func(report protocol.ReplicaReport) bool { return report.Replica.Error != "" })
	if 2*len(answers) <= len(o.Cluster.Coordinators) {
		return nil, false
	}
	revocations, err := o.Client.GetRevocations(ctx)
	if err != nil {
		return nil, false
	}
	return revocations, true
}

// listOtherMembers returns the addresses of the voters and the learner, except name.
func (o *Operator) listOtherMembers(ctx context.Context, name string) (addresses []string, err error) {
	if o.IsOnlyCoordinator(name) {
		return nil, nil // It cannot answer until it has its new certificate.
	}
	status, err := o.Client.GetStatus(ctx)
	for _, replica := range status.Replicas {
		if identity.FormatNodeName(identity.RoleCoordinator, replica.ID) != name {
			addresses = append(addresses, replica.Address)
		}
	}
	return addresses, err
}

// waitForRevocation returns once name and the coordinators that may lack a committed revocation are too few for a
// lease, and every lease from before that has expired. A learner and the voter that it replaces both confirm leases.
func (o *Operator) waitForRevocation(ctx context.Context, name string) error {
	addresses, err := o.listOtherMembers(ctx, name)
	if err != nil {
		return err
	}
	minorityCount := len(o.Cluster.Coordinators) / 2
	requiredCount := minorityCount + 1
	if protocol.IsCoordinatorName(name) {
		requiredCount = len(addresses) - max(minorityCount-1, 0)
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses))) // A learner may have its voter's address.
	if len(addresses) < requiredCount {
		return fmt.Errorf("%d coordinators must store it, but only %d can run until the replacement is complete", requiredCount, len(addresses))
	}
	err = o.callReplicas(ctx, addresses, requiredCount, func(ctx context.Context, replica *client.Client) error {
		_, err := replica.GetRevocations(ctx) // The request starts with a read barrier.
		return err
	})
	if err == nil {
		time.Sleep(identity.LeaseDuration)
	}
	return err
}

// callReplicas passes a client of each address to call, all at once, and returns once requiredCount calls have succeeded.
func (o *Operator) callReplicas(ctx context.Context, addresses []string, requiredCount int, call func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() { results <- call(ctx, o.Client.SelectReplica(address, 0)) }()
	}
	err := fmt.Errorf("the cluster has %d coordinator addresses, expected at least %d", len(addresses), requiredCount)
	for range addresses {
		if result := <-results; result != nil {
			err = result
		} else if requiredCount--; requiredCount == 0 {
			break
		}
	}
	if requiredCount > 0 {
		return err
	}
	return nil
}
