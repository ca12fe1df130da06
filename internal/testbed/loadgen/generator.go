package loadgen

import (
	"cmp"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/sparsify"
	"sparsemerge/internal/testbed/history"
)

const (
	// From pooledParameterCount on, updates are composed from a segmentPool. A partition then has at least 60 stripes.
	pooledParameterCount = 4_000_000
	// cachedCount pools or profiles cover the rounds that members and the checker work on.
	cachedCount = 3
)

// generator draws updates. The same arguments give the same update in every process with the same Config.
type generator struct {
	partitioning *codec.Partitioning
	model        updateModel
	seed         uint64
	settings     recipe.Settings
	// slots leaves half of the cores to the members' connections and the emulated network.
	slots chan struct{}

	// magnitude is the members' median magnitude. It is the one that the first plan assumes, so that every round has the
	// level distribution of a run in its steady state.
	magnitude     float64
	magnitudeOnce sync.Once
	// getFirstPlan, if set, returns the plan of round 1 for a process that has missed it, or the zero value.
	getFirstPlan func() recipe.Plan
	profiles     memoizer[uint32, *profile]
	pools        memoizer[poolKey, *segmentPool]
}

// memoizer builds each of the last cachedCount values once, however many goroutines ask for it.
type memoizer[Key comparable, Value any] struct {
	mutex   sync.Mutex
	results *expirable.LRU[Key, func() (Value, error)]
}

func (m *memoizer[Key, Value]) getValue(key Key, build func() (Value, error)) (Value, error) {
	m.mutex.Lock()
	if m.results == nil {
		m.results = expirable.NewLRU[Key, func() (Value, error)](cachedCount, nil, 0)
	}
	getResult, found := m.results.Get(key)
	if !found {
		getResult = sync.OnceValues(build)
		m.results.Add(key, getResult)
	}
	m.mutex.Unlock()
	return getResult()
}

func newGenerator(config Config, partitioning *codec.Partitioning) *generator {
	return &generator{
		partitioning: partitioning, model: config.getUpdateModel(), seed: config.Seed, settings: config.getRunSettings().Learning,
		slots: make(chan struct{}, (runtime.GOMAXPROCS(0)+1)/2),
	}
}

// updateSubject names the update that a member sends in a round.
type updateSubject struct {
	plan                  recipe.Plan
	round, member, weight uint32
	contractCount         uint32
	// variant is 0 except for the additional updates of a hostile member.
	variant uint64
}

// generatedUpdate has Entries if it was drawn directly, and otherwise segments.
type generatedUpdate struct {
	sparsify.Update
	segments history.Segments
}

func getAssumedMagnitude(plan recipe.Plan, settings recipe.Settings) float64 {
	return plan.Step / (min(settings.StepRatio, 2) * plan.ReferenceWeight)
}

// drawUpdate leaves the Payload of a composed update out unless needsPayload.
func (g *generator) drawUpdate(subject updateSubject, needsPayload bool) (update generatedUpdate, err error) {
	g.slots <- struct{}{}
	defer func() { <-g.slots }()
	plan, parameterCount := subject.plan, g.partitioning.GetParameterCount()
	g.magnitudeOnce.Do(func() {
		firstPlan := plan
		if subject.round > 1 && g.getFirstPlan != nil {
			firstPlan = cmp.Or(g.getFirstPlan(), plan)
		}
		g.magnitude = getAssumedMagnitude(firstPlan, g.settings)
	})
	random := rand.New(rand.NewPCG(g.seed+subject.variant, uint64(subject.round)<<32|uint64(subject.member)))
	if parameterCount < pooledParameterCount {
		shared, _ := g.profiles.getValue(subject.round, func() (*profile, error) {
			return g.model.buildRoundProfile(g.partitioning, plan, g.seed, subject.round), nil
		})
		ratio := g.model.drawMagnitudeRatio(subject.contractCount, rand.New(rand.NewPCG(g.seed, 1<<63|uint64(subject.member))))
		update.Update, err = generateUpdate(updateRequest{g.partitioning, shared, plan, subject.weight, g.magnitude * ratio}, random)
		return update, err
	}
	key := getPoolKey(g.partitioning, plan, subject.weight, subject.round)
	pool, err := g.pools.getValue(key, func() (*segmentPool, error) { return g.buildPool(key) })
	if err != nil {
		return update, err
	}
	segments, encoded := pool.chooseSegments(g.partitioning.GetPartitionCount(), plan, g.seed<<32+uint64(subject.round), random)
	// Constant statistics keep the plan constant, and so the pool valid.
	update.segments, update.Magnitude = segments, float32(g.magnitude)
	update.Norm = float32(g.magnitude * normPerMagnitude * math.Sqrt(float64(plan.EntryLimit)))
	if needsPayload {
		update.Payload = codec.JoinSegments(g.partitioning, pool.tables, encoded)
	}
	return update, nil
}

// repeatUpdate returns the entries of an update that another generator's member has sent.
func (w *Workload) repeatUpdate(manifest protocol.Manifest, saved protocol.SavedUpdate) (history.Segments, error) {
	update, err := w.generator.drawUpdate(updateSubject{manifest.Plan, manifest.Version, saved.Member, saved.Weight, w.memberContractCounts[saved.Member], 0}, false)
	if update.segments != nil {
		return update.segments, err
	}
	segments := make(history.Segments, w.partitioning.GetPartitionCount())
	for partition := range segments {
		segments[partition] = new(codec.Entries)
	}
	for position, index := range update.Entries.Indices {
		stripe := int(index) / codec.StripeLength
		segment := segments[w.partitioning.GetStripePartition(stripe)]
		segment.Indices = append(segment.Indices, uint32(stripe/len(segments)*codec.StripeLength)+index%codec.StripeLength)
		segment.Levels = append(segment.Levels, update.Entries.Levels[position])
	}
	return segments, err
}
