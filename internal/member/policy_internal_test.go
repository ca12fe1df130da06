package member

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/config"
)

func parsePolicy(t *testing.T, lines ...string) (policy Policy) {
	t.Helper()
	require.NoError(t, config.DecodeTOML("policy", []byte(strings.Join(lines, "\n")), &policy))
	return policy
}

func TestRefusalNamesTheLinesThatAcceptTheRun(t *testing.T) {
	type run = firstRun
	keepRun := func(*run) {}
	requirePrivacy := func(epsilon, delta float64) func(*run) {
		return func(r *run) { r.Privacy = protocol.Privacy{Epsilon: epsilon, Delta: delta} }
	}
	setRevision := func(revision string) func(*run) { return func(r *run) { r.Revision = revision } }
	setObjective := func(objective string) func(*run) { return func(r *run) { r.Objective = objective } }
	for name, test := range map[string]struct {
		policy      string
		ownEpsilon  float64
		first, next func(*run)
		expected    []string
	}{
		"same run":         {first: keepRun, next: keepRun},
		"any first run":    {next: func(r *run) { r.MinimumUpdates, r.HasUnequalWeights = 1, true }},
		"explicit minimum": {policy: "minimum_updates = 21", next: keepRun, expected: []string{"minimum_updates = 20"}},
		"explicit lists": {
			policy: "base_models = ['x']\nobjectives = ['chat']", next: keepRun,
			expected: []string{`base_models = ["x", "base"]`, `objectives = ["chat", "text"]`},
		},
		"explicit privacy": {policy: "maximum_epsilon = 8", next: keepRun, expected: []string{"maximum_epsilon = inf"}},
		"explicit delta":   {policy: "maximum_delta = 1e-7", next: requirePrivacy(8, 0.001), expected: []string{"maximum_delta = 0.001"}},
		"explicit weights": {policy: "allow_unequal_weights = false", next: func(r *run) { r.HasUnequalWeights = true }, expected: []string{"allow_unequal_weights = true"}},
		"other model and minimum": {
			first: keepRun, next: func(r *run) { r.BaseModel, r.MinimumUpdates = "a\"\\\n\x1b\x7fé", 1 },
			expected: []string{`base_models = ["base", "a\"\\\U0000000A\U0000001B\U0000007Fé"]`, "minimum_updates = 1"},
		},
		"same revision":         {first: setRevision("a"), next: setRevision("a")},
		"other revision":        {first: setRevision("a"), next: setRevision("b"), expected: []string{`base_models = ["base@a", "base@b"]`}},
		"dropped revision":      {first: setRevision("a"), next: keepRun, expected: []string{`base_models = ["base@a", "base"]`}},
		"added revision":        {first: keepRun, next: setRevision("a")},
		"any revision":          {policy: "base_models = ['base']", first: setRevision("a"), next: setRevision("b")},
		"other objective":       {first: keepRun, next: func(r *run) { r.Objective = "chat" }, expected: []string{`objectives = ["text", "chat"]`}},
		"mix of listed kinds":   {policy: "objectives = ['text', 'chat']", next: setObjective("text+chat")},
		"part of a mix":         {first: setObjective("text+chat"), next: keepRun},
		"mix with a new kind":   {first: keepRun, next: setObjective("text+chat"), expected: []string{`objectives = ["text", "chat"]`}},
		"unequal weights":       {first: keepRun, next: func(r *run) { r.HasUnequalWeights = true }, expected: []string{"allow_unequal_weights = true"}},
		"equal weights":         {first: func(r *run) { r.HasUnequalWeights = true }, next: keepRun},
		"smaller roster":        {first: keepRun, next: func(r *run) { r.RosterCount = 30 }},
		"smaller quorum":        {first: keepRun, next: func(r *run) { r.QuorumPercent = 1 }, expected: []string{"minimum_updates = 4"}},
		"fixed lower minimum":   {first: keepRun, next: func(r *run) { r.MinimumUpdates = 4 }, expected: []string{"minimum_updates = 4"}},
		"larger roster":         {first: func(r *run) { r.RosterCount = 6 }, next: func(r *run) { r.MinimumUpdates = 4 }},
		"fixed becomes derived": {first: func(r *run) { r.MinimumUpdates = 20 }, next: func(r *run) { r.RosterCount = 30 }, expected: []string{"minimum_updates = 9"}},
		"dropped privacy":       {first: requirePrivacy(3, 1e-7), next: keepRun, expected: []string{"maximum_epsilon = inf"}},
		"weaker privacy":        {first: requirePrivacy(3, 1e-7), next: requirePrivacy(8, 1e-5), expected: []string{"maximum_epsilon = 8", "maximum_delta = 1e-05"}},
		"added privacy":         {first: keepRun, next: requirePrivacy(8, 1e-5)},
		"own budget suffices":   {ownEpsilon: 2, first: requirePrivacy(3, 1e-7), next: keepRun},
		"own budget is higher":  {ownEpsilon: 5, first: requirePrivacy(3, 1e-7), next: keepRun, expected: []string{"maximum_epsilon = 5"}},
	} {
		t.Run(name, func(t *testing.T) {
			createRun := func(adjust func(*run)) *run {
				if adjust == nil {
					return nil
				}
				created := &run{Subject: protocol.Subject{BaseModel: "base", Objective: "text"}, Disclosure: protocol.GetDefaultRunSettings().GetDisclosure(protocol.RunID{1}, 400)}
				adjust(created)
				return created
			}
			check := policyCheck{parsePolicy(t, test.policy), createRun(test.first), protocol.Privacy{Epsilon: test.ownEpsilon, Delta: 1e-7}}
			next := createRun(test.next)
			var lines []string
			for _, item := range check.listViolations(next.Subject, []protocol.Disclosure{next.Disclosure}) {
				lines = append(lines, item.line)
			}
			require.Equal(t, test.expected, lines)
			if lines != nil {
				check.Policy = parsePolicy(t, lines...)
				require.NoError(t, check.validateFields())
				require.Empty(t, check.listViolations(next.Subject, []protocol.Disclosure{next.Disclosure}))
			}
		})
	}
}

func TestOpenRoundIsCheckedBesideTheSettings(t *testing.T) {
	view := client.View{
		Offer: new(protocol.GetDefaultRunSettings().GetDisclosure(protocol.RunID{1}, 10)),
		Round: &protocol.Descriptor{RosterCount: 10, HasUnequalWeights: true},
	}
	check := policyCheck{firstRun: &firstRun{Disclosure: *view.Offer}}
	require.Empty(t, check.listViolations(protocol.Subject{}, listDisclosures(view)), "the member is not in that round")
	view.Member.Weight = 1
	require.Len(t, check.listViolations(protocol.Subject{}, listDisclosures(view)), 2)
}

func TestFirstRunRisesOnlyWithItsOwnMinimum(t *testing.T) {
	a, settings := newTestAgent(t, new(state), nil), protocol.GetDefaultRunSettings()
	recordMinimum := func(disclosures ...protocol.Disclosure) int {
		require.NoError(t, a.policy.recordFirstRun(protocol.Subject{}, findWeakest(disclosures)))
		first, err := readFirstRun(a.store.directory)
		require.NoError(t, err)
		require.Empty(t, policyCheck{firstRun: first}.listViolations(protocol.Subject{}, disclosures))
		return first.ComputeMinimumUpdates(protocol.MaximumMemberCount)
	}
	require.Equal(t, 4, recordMinimum(settings.GetDisclosure(protocol.RunID{1}, 1)))
	require.Equal(t, 12, recordMinimum(settings.GetDisclosure(protocol.RunID{1}, 40)))
	require.Equal(t, 12, recordMinimum(settings.GetDisclosure(protocol.RunID{1}, 20)))
	require.Equal(t, 12, recordMinimum(settings.GetDisclosure(protocol.RunID{2}, 400)))
	settings.MinimumUpdates = 12
	require.Equal(t, 12, recordMinimum(settings.GetDisclosure(protocol.RunID{1}, 400)))

	a.store.directory = t.TempDir()
	openRound := protocol.Descriptor{RosterCount: 40, MinimumUpdates: 3, HasUnequalWeights: true}
	require.Equal(t, 3, recordMinimum(settings.GetDisclosure(protocol.RunID{1}, 40), openRound.GetDisclosure()))
}

func TestSubjectIsReadAsTheTrainerReadsIt(t *testing.T) {
	subject, err := protocol.ParseSubject([]byte(`{"adapter_config": {"base_model_name_or_path": "used", "revision": "a", "BASE_MODEL_NAME_OR_PATH": "ignored"},
		"Adapter_Config": {"base_model_name_or_path": "ignored"}, "trainer": {"objective": null}}`))
	require.NoError(t, err)
	require.Equal(t, protocol.Subject{BaseModel: "used", Revision: "a", Objective: "text"}, subject)
}

func TestInvalidPolicyNamesItsKey(t *testing.T) {
	for _, line := range []string{"minimum_updates = 0", "base_models = []", "objectives = []", "maximum_epsilon = 0", "maximum_epsilon = nan", "maximum_delta = -1"} {
		require.ErrorContains(t, parsePolicy(t, line).validateFields(), "policy."+strings.Fields(line)[0])
	}
}
