package loadgen

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/testbed/history"
)

const (
	// namePrefix starts the name of every run and member that a workload creates.
	namePrefix = "sparsemerge-bench-"

	minimumContractCount, maximumContractCount = 50_000, 2_000_000
	computeSpread                              = 4
	// applierCount members, the one with the slowest link among them, hold the weights and apply each delta.
	// Above singleApplierSize parameters, only that one does.
	applierCount, singleApplierSize = 3, 100_000_000
	invitationLifetime              = 24 * time.Hour
	setupConcurrency                = 256
)

// EnrolMembers registers config.MemberCount members with the cluster, which must have no other active run or member.
// The caller then enrols the agents, if any, and calls CreateRun.
func EnrolMembers(ctx context.Context, cluster *operator.Operator, config Config) (*Workload, error) {
	partitioning, err := codec.NewPartitioning(config.ParameterCount)
	if err != nil {
		return nil, err
	}
	w := &Workload{
		config: config, operator: cluster, partitioning: partitioning, recorder: newRecorder(),
		contractCounts: map[string]uint32{}, memberContractCounts: map[uint32]uint32{}, generator: newGenerator(config, partitioning), startTime: time.Now(),
	}
	if err := w.ReleaseCluster(ctx); err != nil {
		return nil, err
	}
	invitations, err := w.inviteMembers(ctx)
	if err != nil {
		return nil, fmt.Errorf("invite members: %w", err)
	}
	members := make([]*member, config.MemberCount-config.AgentCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for index := range members {
		group.Go(func() (err error) {
			members[index], err = w.enrolMember(ctx, index, invitations[index])
			return err
		})
	}
	honestCount := config.getHonestCount()
	w.members, w.hostileMembers, w.AgentInvitations = members[:honestCount], members[honestCount:], invitations[len(members):]
	return w, group.Wait()
}

// ReleaseCluster stops the run and revokes the members of any workload, or only its own if generators share the run.
// It fails, without a change, if the cluster has another active run or member.
func (w *Workload) ReleaseCluster(ctx context.Context) error {
	status, err := w.operator.Client.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("read the cluster status: %w", err)
	}
	runs := listActiveRuns(status)
	members := slices.DeleteFunc(status.Members, func(member protocol.MemberStatus) bool { return member.State == protocol.MemberRevoked })
	if slices.ContainsFunc(runs, func(run protocol.RunStatus) bool { return !strings.HasPrefix(run.Name, namePrefix) }) ||
		slices.ContainsFunc(members, func(member protocol.MemberStatus) bool { return !strings.HasPrefix(member.Name, namePrefix) }) {
		return fmt.Errorf("the cluster has an active run or member whose name does not start with %q; use a cluster that is set up for benchmarks", namePrefix)
	}
	if len(runs) > 0 {
		if _, err := w.operator.ControlRun(ctx, "", protocol.ActionStop); err != nil {
			return fmt.Errorf("stop run %s: %w", runs[0].ID, err)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for _, member := range members {
		if w.config.isShared() && !w.isOwnMember(member) {
			continue
		}
		group.Go(func() error { return w.operator.Client.RevokeMemberUnordered(ctx, member.Name, "benchmark ended") })
	}
	return group.Wait()
}

// inviteMembers returns one invitation per member. Contract counts are log-uniform, and independent of the link speeds.
func (w *Workload) inviteMembers(ctx context.Context) (invitations []protocol.Invitation, err error) {
	var invitees []operator.Invitee
	prefix := fmt.Sprintf("%s%08x", namePrefix, rand.Uint32()) // The names of revoked members stay taken.
	for index, rank := range w.drawRanks() {
		name := fmt.Sprintf("%s-%d", prefix, index)
		w.contractCounts[name] = computeContractCount(rank, w.config.MemberCount)
		invitees = append(invitees, operator.Invitee{Name: name, ContractCount: w.contractCounts[name]})
	}
	issued, err := w.operator.InviteMembers(ctx, invitees, operator.InvitationOptions{Lifetime: invitationLifetime})
	for _, entry := range issued {
		invitation, err := protocol.ParseInvitation(entry.Text)
		if err != nil {
			return nil, err
		}
		invitations = append(invitations, invitation)
	}
	return invitations, err
}

// GetContractCount returns the contract count of the member with the given index.
func (w *Workload) GetContractCount(index int) uint32 {
	return computeContractCount(w.drawRanks()[index], w.config.MemberCount)
}

func (w *Workload) drawRanks() []int {
	return rand.New(rand.NewPCG(w.config.Seed, 0)).Perm(w.config.MemberCount)
}

func computeContractCount(rank, memberCount int) uint32 {
	return uint32(minimumContractCount * math.Pow(maximumContractCount/minimumContractCount, float64(rank)/float64(max(1, memberCount-1))))
}

// enrolMember creates a member.
func (w *Workload) enrolMember(ctx context.Context, index int, invitation protocol.Invitation) (*member, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	transport := client.TransportOptions{DialContext: w.connectMember(index)}
	httpClient, cacheHTTP, err := client.NewMemberHTTP(key, invitation.Authority, new(identity.RevocationList), transport)
	if err != nil {
		return nil, err
	}
	isCrowded := w.config.MemberCount > crowdedMemberCount
	httpClient.Transport, cacheHTTP.Transport = memberTransport{httpClient.Transport, false}, memberTransport{cacheHTTP.Transport, isCrowded}
	random := rand.New(rand.NewPCG(w.config.Seed, 1<<32+uint64(index)))
	reverseIndex := w.config.getHonestCount() - 1 - index
	m := &member{
		workload: w, index: index, key: key, http: httpClient, random: random, fixedTrainingTime: protocol.ConvertSeconds(w.config.TrainingSeconds),
		isScheduled: 100*index < w.config.ScheduledPercent*w.config.getHonestCount(),
		isDelaying:  reverseIndex >= 0 && reverseIndex < w.config.DelayingCount,
		isInCohort:  reverseIndex >= w.config.DelayingCount && reverseIndex < w.config.DelayingCount+w.config.CohortCount,
	}
	if m.isOldClient = reverseIndex >= 0 && reverseIndex < w.config.OldClientCount; m.isOldClient {
		cacheHTTP = nil
	}
	if index > 0 { // Member 0 has both the slowest link and the longest training time.
		m.fixedTrainingTime = protocol.ConvertSeconds(w.config.TrainingSeconds / math.Pow(computeSpread, random.Float64()))
	}
	m.client = client.NewClient(client.Config{
		HTTP: httpClient, CacheHTTP: cacheHTTP, Coordinators: invitation.Coordinators, Keys: invitation.GetKeyChain(),
		OnFailure:      func(string, error) { w.recorder.addCount(countRetries) },
		AddRevocations: func(protocol.Revocations) {}, // Like an agent, the member then needs a view before it uploads to a coordinator.
	})
	enrolment, err := m.client.EnrolMember(ctx, invitation.Token)
	if err != nil {
		return nil, fmt.Errorf("enrol member %d: %w", index, err)
	}
	if w.config.isShared() { // Every generator has a member with this index.
		m.random = rand.New(rand.NewPCG(w.config.Seed, 1<<34+uint64(enrolment.Member)))
	}
	if m.id = enrolment.Member; isCrowded { // The first view starts the probes, which must not all coincide.
		_, err = m.client.GetView(ctx, "")
	}
	return m, err
}

// CreateRun starts the run, and gives version 0 to the checker and to the members that hold weights.
// Scheduled members prepare meanwhile, so round 1 opens when they start.
func (w *Workload) CreateRun(ctx context.Context) error {
	if w.config.isLockstep() || w.config.ScheduledPercent == 0 {
		return w.createAndDownloadRun(ctx)
	}
	preparing := w.members[0].client
	view, err := preparing.PollView(ctx, "", protocol.ReadinessPreparing)
	return runWithBackground(ctx, w.createAndDownloadRun, []func(context.Context) error{func(ctx context.Context) error {
		for err == nil {
			view, err = preparing.PollView(ctx, view.Tag, protocol.ReadinessPreparing)
		}
		return err
	}})
}

func (w *Workload) createAndDownloadRun(ctx context.Context) (err error) {
	specification := buildSpecification(buildLayout(w.config.ParameterCount))
	var attachments [][]byte
	if w.config.HasCoordinateMap {
		attachments = append(attachments, addIdentityMap(&specification))
	}
	settings := w.config.getRunSettings()
	if w.config.isShared() {
		w.Run, err = w.waitForGenerators(ctx)
		w.generator.getFirstPlan = func() protocol.Plan {
			manifest, _, _ := w.operator.Client.GetManifest(context.WithoutCancel(ctx), w.Run, 1) // A failure shows as a wrong sum.
			return manifest.Plan
		}
	}
	if err == nil && w.Run.IsZero() { // Only this generator holds weights. Each further check of the sums would load a coordinator's link.
		w.values = make([]float32, w.config.ParameterCount)
		random := rand.New(rand.NewPCG(w.config.Seed, 1<<33))
		for index := range w.values {
			w.values[index] = float32(random.Int32N(256)-128) / 8192 // bfloat16 values, as in a real version 0
		}
		w.Run, err = w.operator.CreateRun(ctx, namePrefix+"run", settings, specification, w.values, attachments...)
	}
	if err != nil {
		return fmt.Errorf("create the run: %w", err)
	}
	slog.Info("run created", "seconds_since_enrolment", time.Since(w.startTime).Round(time.Second).Seconds())
	w.Checker = history.NewChecker(history.Config{
		Run: w.Run, Partitioning: w.partitioning, QuorumPercent: settings.QuorumPercent, StartTime: w.startTime, IsPartial: w.config.isShared(),
		MinimumUpdates: settings.MinimumUpdates, WeightCapRatio: settings.WeightCapRatio,
		MaximumOverrun: protocol.ConvertSeconds(w.config.MaximumOverrunSeconds),
		OnViolation:    func(v history.Violation) { slog.Error("violation", "guarantee", v.Guarantee, "detail", v.Detail) },
	})
	if err := errors.Join(w.registerRoster(ctx), w.checkVersion(ctx, 0, false)); err != nil {
		return err
	}
	defer w.isShaped.Store(true)
	return w.runOnMembers(ctx, func(_ context.Context, m *member) (err error) {
		if w.values == nil || m.index%((len(w.members)+applierCount-1)/applierCount) != 0 || (m.index > 0 && w.config.ParameterCount > singleApplierSize) {
			return nil
		}
		if m.model, err = model.NewModel(w.Run, w.config.ParameterCount); err != nil {
			return err
		}
		copy(m.model.Values, w.values) // An emulated link would take minutes for version 0.
		m.model.Valid, m.model.Weights = true, weights.ComputeDigest(w.partitioning, w.values)
		return nil
	})
}

func (w *Workload) registerRoster(ctx context.Context) error {
	status, err := w.operator.Client.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("read the cluster status: %w", err)
	}
	keys := map[uint32]ed25519.PublicKey{}
	for _, m := range slices.Concat(w.members, w.hostileMembers) {
		keys[m.id] = ed25519.PublicKey(m.key[ed25519.SeedSize:])
	}
	isHonest, isAlwaysOnline := map[uint32]bool{}, map[uint32]bool{}
	for _, m := range w.members {
		isHonest[m.id] = !m.isDelaying && !w.config.isLockstep() // In lockstep, members wait for each other and not for the target.
		isAlwaysOnline[m.id] = isHonest[m.id] && !m.isInCohort
	}
	for _, entry := range status.Members {
		if contractCount, found := w.contractCounts[entry.Name]; found || w.config.isShared() {
			w.memberContractCounts[entry.ID] = entry.ContractCount
			key, isSimulated := keys[entry.ID]
			if !isSimulated {
				key = entry.PublicKey
			}
			w.Checker.RegisterMember(history.Member{
				ID: entry.ID, Weight: contractCount, PublicKey: key, IsOpaque: !isSimulated, IsHonest: isHonest[entry.ID], IsAlwaysOnline: isAlwaysOnline[entry.ID],
			})
		}
	}
	return nil
}
