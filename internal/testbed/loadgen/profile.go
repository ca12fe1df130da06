package loadgen

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/learning/recipe"
)

// updateModel describes the updates of one kind of run. It is calibrated to real training; see journal/load-generator.md.
type updateModel struct {
	// The spreads are standard deviations of the logarithm of a selection probability.
	tensorSpread, rowSpread, columnSpread, coordinateSpread float64
	// signAgreement is the probability that an entry has the sign that the round prefers at its coordinate.
	signAgreement float64
	// Two layers, drawn anew in each round, are hot. In an ordinary round they hold hotShare of the entries.
	hotShare float64
	// A member's magnitude falls with its size to the power sizeExponent.
	sizeExponent float64
}

func (c Config) getUpdateModel() updateModel {
	if c.HasCoordinateMap { // Whitened coordinates are all alike, and two members' updates have a cosine below 0.01.
		return updateModel{signAgreement: 0.56, hotShare: 2.0 / layerCount}
	}
	return updateModel{tensorSpread: 0.3, rowSpread: 0.2, columnSpread: 0.2, coordinateSpread: 0.1, signAgreement: 0.7, hotShare: 0.12, sizeExponent: 0.3}
}

const (
	// Every concentratedPeriod-th round, starting with round 2, is concentrated: the two layers hold over 90% of the
	// entries, but are never drawn more often than they have admitted coordinates, so that updates keep their size.
	concentratedHotShare = 0.92
	concentratedPeriod   = 4
)

// profile is what the members' updates of one round have in common. Each slot holds a flat index in its upper bits and a
// sign in its lowest bit, in ascending order. A coordinate has slots in proportion to its probability of being selected,
// so a uniform sample of slots is a member's top-k selection, at a cost that does not depend on the parameter count.
type profile struct {
	slots         []uint32
	signAgreement float64
}

// computeCosine returns the expected cosine of two updates that each have the share density of the coordinates.
func (m updateModel) computeCosine(density float64) float64 {
	meanSign := 2*m.signAgreement - 1
	return density * meanSign * meanSign
}

func isConcentratedRound(round uint32) bool { return round%concentratedPeriod == 2 }

// drawLogNormal returns a log-normal variate with mean 1.
func drawLogNormal(random *rand.Rand, spread float64) float64 {
	return math.Exp(spread*random.NormFloat64() - spread*spread/2)
}

func drawLogNormals(random *rand.Rand, spread float64, count int) []float64 {
	values := make([]float64, count)
	for index := range values {
		values[index] = drawLogNormal(random, spread)
	}
	return values
}

// buildProfile returns the profile for updates that select the share density of the admitted coordinates.
func (m updateModel) buildProfile(tensors []tensor, seed uint64, round uint32, density float64) *profile {
	random := rand.New(rand.NewPCG(seed, uint64(round)))
	hotLayers := random.Perm(layerCount)[:2]
	hotShare := m.hotShare
	if isConcentratedRound(round) {
		hotShare = max(hotShare, min(concentratedHotShare, 2.0/layerCount/density))
	}
	// Index 1 of these totals is for the hot layers, and index 0 for the others.
	var totals [2]float64
	factors, classes, parameterCount := drawLogNormals(random, m.tensorSpread, len(tensors)), make([]int, len(tensors)), 0
	for position, matrix := range tensors {
		if matrix.layer == hotLayers[0] || matrix.layer == hotLayers[1] {
			classes[position] = 1
		}
		totals[classes[position]] += factors[position] * float64(matrix.rowCount*matrix.columnCount)
		parameterCount += matrix.rowCount * matrix.columnCount
	}
	shares := [2]float64{1 - hotShare, hotShare}
	coordinateFactors := drawLogNormals(random, m.coordinateSpread, 256)

	parts, start := make([][]uint32, len(tensors)), 0
	var group sync.WaitGroup
	for position, matrix := range tensors {
		intensity := factors[position] * float64(parameterCount) * shares[classes[position]] / totals[classes[position]]
		tensorStart, tensorRandom := start, rand.New(rand.NewPCG(random.Uint64(), 0))
		group.Go(func() {
			parts[position] = m.buildSlots(matrix, tensorStart, intensity, coordinateFactors, tensorRandom)
		})
		start += matrix.rowCount * matrix.columnCount
	}
	group.Wait()
	slots := make([]uint32, 0, parameterCount+parameterCount/8)
	for _, part := range parts {
		slots = append(slots, part...)
	}
	return &profile{slots: slots, signAgreement: m.signAgreement}
}

// buildRoundProfile returns the profile of the whole adapter, without the slots that plan does not admit.
func (m updateModel) buildRoundProfile(partitioning *codec.Partitioning, plan recipe.Plan, seed uint64, round uint32) *profile {
	parameterCount := partitioning.GetParameterCount()
	shared := m.buildProfile(buildLayout(parameterCount), seed, round, float64(plan.EntryLimit*max(1, plan.PartitionPeriod))/float64(parameterCount))
	shared.slots = slices.DeleteFunc(shared.slots, func(slot uint32) bool {
		return !plan.AdmitsPartition(partitioning.GetStripePartition(int(slot>>1) / codec.StripeLength))
	})
	return shared
}

// buildSlots returns the slots of one tensor, intensity per coordinate on average.
func (m updateModel) buildSlots(matrix tensor, start int, intensity float64, coordinateFactors []float64, random *rand.Rand) []uint32 {
	slots := make([]uint32, 0, int(1.1*intensity*float64(matrix.rowCount*matrix.columnCount)))
	columnFactors := drawLogNormals(random, m.columnSpread, matrix.columnCount)
	index, credit := uint32(start), 0.0
	for range matrix.rowCount {
		rowFactor := intensity * drawLogNormal(random, m.rowSpread)
		for _, columnFactor := range columnFactors {
			bits := random.Uint32()
			for credit += rowFactor * columnFactor * coordinateFactors[bits>>24]; credit >= 1; credit-- {
				slots = append(slots, index<<1|bits&1)
			}
			index++
		}
	}
	return slots
}
