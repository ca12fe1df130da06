package comparison

import (
	"compress/gzip"
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

const baseLoss = 2.6

// losses maps a version to one member's loss. It is nil for a member that has not reported.
type losses map[uint32]float64

func createComparison(bestVersion uint32, groups ...[]losses) Comparison {
	c := Comparison{Reports: map[uint32]Report{}, Selection: Selection{BestVersion: bestVersion}, LastTrainedVersion: 9, LastVersion: 9}
	for index, memberLosses := range slices.Concat(groups...) {
		c.Reports[uint32(index)] = Report{}
		for version, loss := range memberLosses {
			c.addScore(uint32(index), version, Score{Loss: loss})
		}
	}
	return c
}

func repeatMember(count int, memberLosses losses) []losses {
	return slices.Repeat([]losses{memberLosses}, count)
}

func (c Comparison) addScore(member, version uint32, score Score) {
	if c.Reports[member].Scores == nil {
		c.Reports[member] = Report{BaseLoss: baseLoss, Scores: map[uint32]Score{}}
	}
	c.Reports[member].Scores[version] = score
}

func (c Comparison) markPublic(memberCount uint32) {
	for member := range memberCount {
		report := c.Reports[member]
		report.IsPublic = true
		c.Reports[member] = report
	}
}

// requireResult takes -1 for an undecided result.
func requireResult(t *testing.T, expected int, c Comparison) {
	t.Helper()
	c.Selection = c.UpdateSelection(nil)
	selection, isDecided := c.SelectResult()
	require.Equal(t, expected >= 0, isDecided)
	if isDecided {
		require.EqualValues(t, expected, selection.ConfirmedVersion)
	}
}

func TestResultNeedsPairedScoresOfHalfOfTheVoters(t *testing.T) {
	better, worse := losses{0: 2.5, 5: 2.2, 9: 2.1}, losses{0: 2.5, 5: 2.2, 9: 2.4}
	for name, test := range map[string]struct {
		groups   [][]losses
		expected int
	}{
		"a majority accepts":                          {[][]losses{repeatMember(3, better), repeatMember(2, worse)}, 9},
		"a majority rejects":                          {[][]losses{repeatMember(2, better), repeatMember(3, worse)}, 5},
		"a tie keeps the best":                        {[][]losses{repeatMember(2, better), repeatMember(2, worse)}, 5},
		"half accept and half are silent":             {[][]losses{repeatMember(4, better), repeatMember(4, nil)}, -1},
		"three of eight reject":                       {[][]losses{repeatMember(3, worse), repeatMember(5, nil)}, -1},
		"two accept and one rejects of five":          {[][]losses{repeatMember(2, better), {worse}, repeatMember(2, nil)}, -1},
		"one accepts and two reject of five":          {[][]losses{{better}, repeatMember(2, worse), repeatMember(2, nil)}, -1},
		"nobody reports":                              {[][]losses{repeatMember(3, nil)}, -1},
		"there are no voters":                         {nil, -1},
		"nobody has evaluated the last version":       {[][]losses{repeatMember(3, losses{0: 2.5, 5: 2.2, 8: 2.1})}, -1},
		"most lack the start":                         {[][]losses{{better}, repeatMember(2, losses{5: 2.2, 9: 2.1})}, -1},
		"the best version needs the start too":        {[][]losses{{better}, repeatMember(2, losses{5: 2.2, 9: 2.4})}, -1},
		"members that skipped the best do not accept": {[][]losses{repeatMember(3, losses{0: 2.5, 4: 2.45, 9: 2.4})}, -1},
		"a rejection does not confirm the best":       {[][]losses{repeatMember(2, losses{0: 2.5, 9: 2.6}), {worse}}, -1},
		"the last version replaces a refuted best":    {[][]losses{repeatMember(3, losses{0: 2.5, 5: 2.6, 9: 2.4})}, 9},
		"the start replaces both":                     {[][]losses{repeatMember(3, losses{0: 2.5, 5: 2.6, 9: 2.55})}, 0},
		"a rise within the tolerance":                 {[][]losses{{{0: 2.5, 5: 2.2, 9: 2.21}}}, 9},
		"a rise beyond the tolerance":                 {[][]losses{{{0: 2.5, 5: 2.2, 9: 2.211}}}, 5},
		"a rise beyond 3% of a small gain":            {[][]losses{{{0: 2.6, 5: 2.5, 9: 2.504}}}, 5},
		"no tolerance above the start":                {[][]losses{{{0: 2.2, 5: 2.2, 9: 2.201}}}, 5},
	} {
		t.Run(name, func(t *testing.T) { requireResult(t, test.expected, createComparison(5, test.groups...)) })
	}
}

func TestDamageBeforeTheFirstEvaluationOfMostMembersIsNotSelected(t *testing.T) {
	c := createComparison(0, repeatMember(2, losses{0: 2.1, 8: 2.4, 9: 2.39}), repeatMember(3, losses{8: 2.4, 9: 2.39}))
	require.Zero(t, c.UpdateSelection([]uint32{0, 8, 9}))
	require.False(t, c.HasStartScores())
	requireResult(t, -1, c)
	version, isMissing := c.FindFinalCandidate(4)
	require.True(t, isMissing)
	c.addScore(4, version, Score{Loss: 2.1})
	requireResult(t, 0, c)
}

func TestMissingVersionsAreRequestedDuringARunOnlyIfMostVotersLackThemOrTheBestVersionLags(t *testing.T) {
	complete, late := losses{0: 2.5, 5: 2.2}, losses{8: 2.1}
	c := createComparison(5, []losses{late, nil}, repeatMember(3, complete))
	_, isMissing := c.FindCandidate(0)
	require.False(t, isMissing)
	_, isMissing = c.FindFinalCandidate(1)
	require.False(t, isMissing, "a member without a report does not evaluate")
	c.addScore(0, 14, Score{Loss: 2})
	_, isMissing = c.FindCandidate(0)
	require.True(t, isMissing, "the members that have the scores have accepted none of 9 versions")

	c = createComparison(5, repeatMember(3, late), repeatMember(2, complete))
	var requested []uint32
	for version, isMissing := c.FindCandidate(0); isMissing; version, isMissing = c.FindCandidate(0) {
		requested = append(requested, version)
		c.addScore(0, version, Score{Loss: 2.3})
	}
	require.Equal(t, []uint32{5, 0}, requested)
}

func TestLossOnPublicTextCountsOnlyInAPrivateRun(t *testing.T) {
	for _, test := range []struct {
		lastLoss        float64
		expectedPrivate int
	}{{2.1, 9}, {2.25, 9}, {2.26, 5}} {
		c := createComparison(5, repeatMember(3, losses{0: 2.5, 5: 2.2, 9: test.lastLoss}))
		c.markPublic(2)
		requireResult(t, -1, c)
		c.markPublic(3)
		c.IsPrivate = true
		requireResult(t, test.expectedPrivate, c)
	}
}

func TestAbstentionInADividedVoteKeepsAConfirmedBestVersionButDiscardsNoRun(t *testing.T) {
	better, worse := losses{0: 2.5, 5: 2.2, 9: 2.1}, losses{0: 2.5, 5: 2.2, 9: 2.6}
	for bestVersion, expected := range map[uint32]int{5: 5, 0: -1} {
		c := createComparison(bestVersion, repeatMember(5, better), repeatMember(3, worse))
		c.markPublic(1)
		requireResult(t, expected, c)
	}
}

func TestDamageOutweighsALowerLoss(t *testing.T) {
	for _, test := range []struct {
		startDamage, damage float64
		isRejected          bool
	}{{0, 1, false}, {0, 1.1, true}, {3, 2.9, false}, {3, 3.1, true}} {
		c := createComparison(0, repeatMember(3, nil))
		for member := range uint32(3) {
			c.addScore(member, 0, Score{Loss: 2.5, Degradation: test.startDamage})
			for _, version := range []uint32{7, 8, 9} {
				c.addScore(member, version, Score{Loss: 2, Degradation: test.damage})
			}
		}
		bestVersion := c.UpdateSelection([]uint32{0, 7, 8, 9}).BestVersion
		result, isDecided := c.SelectResult()
		require.True(t, isDecided)
		require.Equal(t, []bool{test.isRejected, test.isRejected, test.isRejected}, []bool{bestVersion == 0, result.ConfirmedVersion == 0, c.FindPause(0) != nil}, "%+v", test)
	}
}

// simulateRun follows a run that is resumed after each pause. getLoss returns false for a skipped version.
func simulateRun(voterCount, versionCount uint32, getLoss func(member, version uint32) (float64, bool)) (c Comparison, pauses []uint32) {
	c = createComparison(0, repeatMember(int(voterCount), nil))
	const windowSize = 15
	var lastPauseVersion uint32
	var openVersions []uint32
	for version := range versionCount {
		c.LastTrainedVersion, c.LastVersion = version, version
		for member := range voterCount {
			if loss, isReported := getLoss(member, version); isReported {
				c.addScore(member, version, Score{Loss: loss})
			}
			if candidate, isMissing := c.FindCandidate(member); isMissing {
				loss, _ := getLoss(member, candidate)
				c.addScore(member, candidate, Score{Loss: loss})
			}
			c.Reports[member].PruneScores(max(version, windowSize)-windowSize, 0, c.BestVersion, lastPauseVersion)
		}
		openVersions = append(openVersions[max(0, len(openVersions)-windowSize):], version)
		c.Selection = c.UpdateSelection(openVersions)
		if pause := c.FindPause(lastPauseVersion); pause != nil {
			pauses, lastPauseVersion = append(pauses, version), pause.Version
		}
	}
	return c, pauses
}

func TestThreeRegressedScoresPause(t *testing.T) {
	for name, test := range map[string]struct {
		changes  []float64
		expected []uint32
	}{
		"jump":                       {[]float64{0, -0.4, 1.2, 1.2, 1.2}, []uint32{4}},
		"drift":                      {[]float64{0, -0.4, -0.34, -0.28, -0.22, -0.16}, []uint32{5}},
		"worse than the start":       {[]float64{0, 0.3, 0.3, 0.3}, []uint32{3}},
		"from a poor version 0":      {[]float64{2, 1.9, 1.8, 1.7, 1.6}, nil},
		"interrupted by a recovery":  {[]float64{0, 1, 1, 0, 1, 1}, nil},
		"within the tolerance":       {[]float64{0, -0.4, -0.3, -0.3, -0.3}, nil},
		"recovering after the pause": {[]float64{0, 1, 1, 1, 0.9, 0.8, 0.7, 0.6}, []uint32{3}},
		"growing after the pause":    {[]float64{0, 1, 1, 1, 2, 2, 2}, []uint32{3, 6}},
		"second regression":          {[]float64{0, 1, 1, 1, 0, 0.5, 0.5, 0.5}, []uint32{3, 7}},
	} {
		_, pauses := simulateRun(5, uint32(len(test.changes)), func(_, version uint32) (float64, bool) { return baseLoss + test.changes[version], true })
		require.Equal(t, test.expected, pauses, name)
	}
}

// The noise is that of the run with 400 members: 0.013 per report, and 0.003 per version.
func TestAlmostHalfOfTheVotersCannotPauseAPlateau(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, voterCount := range []uint32{3, 7, 51, 101} {
		for range 20 {
			var versionNoise float64
			_, pauses := simulateRun(voterCount, 40, func(member, version uint32) (float64, bool) {
				if member == 0 {
					versionNoise = 0.003 * random.NormFloat64()
				}
				if member < voterCount/2 {
					return baseLoss + float64(version), true
				}
				return 2.2 + versionNoise + 0.013*random.NormFloat64(), true
			})
			require.Empty(t, pauses, "%d voters", voterCount)
		}
	}
}

// The honest members agree, but evaluate at different intervals. The others report at random, or not at all.
func TestMinorityNeitherSelectsNorHidesDamage(t *testing.T) {
	const lastVersion = 32
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		voterCount := 1 + random.Uint32N(12)
		hostileCount, firstDamaged, slope := (voterCount-1)/2, 1+random.Uint32N(2*lastVersion), random.NormFloat64()/20
		getLoss := func(member, version uint32) (float64, bool) {
			if member < hostileCount {
				return baseLoss + slope*float64(version) + random.Float64()/10, version == 0 || random.IntN(4) > 0
			}
			loss := 2.3 + 0.02*float64(member) - 0.01*float64(version)
			if version >= firstDamaged {
				loss += 0.5
			}
			return loss, version%(1<<(member%3)) == 0
		}
		c, pauses := simulateRun(voterCount, lastVersion+1, getLoss)
		for member := hostileCount; member < voterCount; member++ {
			loss, _ := getLoss(member, c.BestVersion)
			c.addScore(member, c.BestVersion, Score{Loss: loss})
		}
		selection, isDecided := c.SelectResult()
		result := selection.ConfirmedVersion
		require.True(t, isDecided)
		require.Less(t, result, firstDamaged)
		if firstDamaged > lastVersion {
			require.EqualValues(t, lastVersion, result)
			require.Empty(t, pauses)
		} else {
			// Members that skipped the best version get it only once it lags.
			require.True(t, result >= (firstDamaged-1)/4*4 || result+bestVersionLagLimit >= lastVersion, "result %d, damage from %d", result, firstDamaged)
			require.True(t, len(pauses) > 0 || firstDamaged > lastVersion-8)
		}
	}
}

// The file has the held-out losses that 400 real trainers logged in docs/full-size-run.md, by version and member.
// They fall with small rises at versions 9 and 11, and rise by up to 2% after version 14. Only 265 have version 0.
func TestTheFullSizeRunWarnsAndDeliversAVersionBeforeItsRise(t *testing.T) {
	file, err := os.Open("testdata/full_size_run.json.gz")
	require.NoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	require.NoError(t, err)
	var versions []map[uint32]protocol.Evaluation
	require.NoError(t, json.NewDecoder(content).Decode(&versions))
	c := createComparison(0, repeatMember(401, nil))
	delete(c.Reports, 0) // Member ids start at 1.
	for version, evaluations := range versions {
		c.LastTrainedVersion, c.LastVersion = uint32(version), uint32(version)
		for member, evaluation := range evaluations {
			if c.Reports[member].Scores == nil {
				c.Reports[member] = Report{BaseLoss: evaluation.BaseLoss, Scores: map[uint32]Score{}}
			}
			c.addScore(member, uint32(version), Score{Loss: evaluation.Loss})
		}
		c.Selection = c.UpdateSelection([]uint32{uint32(version)})
		require.Equal(t, version >= 17, c.FindWarning() != nil, "warning at version %d", version)
	}
	requireResult(t, -1, c)
	for member, report := range c.Reports { // The others are asked for the start, which is the base model.
		if _, hasStart := report.Scores[0]; !hasStart {
			c.addScore(member, 0, Score{Loss: report.BaseLoss})
		}
	}
	requireResult(t, 14, c)
}

func TestPreviewsNominateTheBestVersionButOnlyVersionsDecideTheResult(t *testing.T) {
	for _, test := range []struct {
		bestLoss, lastLoss float64
		expected           int
	}{{2.2, 2.1, 9}, {2.2, 2.4, 5}, {2.6, 2.7, 0}} {
		c := createComparison(0, repeatMember(3, losses{0: 2.5}))
		for member := range uint32(3) {
			c.addScore(member, 5, Score{Loss: 2.2, IsPreview: true})
			c.addScore(member, 9, Score{Loss: 2.3, IsPreview: true})
		}
		c.Selection = c.UpdateSelection([]uint32{5, 9})
		require.Equal(t, Selection{BestVersion: 5}, c.Selection)
		for _, version := range []uint32{5, 9} {
			requireResult(t, -1, c)
			for member := range uint32(3) {
				require.False(t, c.HasVoted(member))
				missing, isMissing := c.FindFinalCandidate(member)
				require.True(t, isMissing)
				require.Equal(t, version, missing)
				c.addScore(member, version, Score{Loss: losses{5: test.bestLoss, 9: test.lastLoss}[version]})
			}
		}
		requireResult(t, test.expected, c)
	}
}
