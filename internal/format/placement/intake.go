package placement

import (
	"maps"
	"slices"
)

const (
	bytesPerMegabit = 125_000
	// intakeShare of a link carries payloads. The rest is for packet headers, the log and small requests.
	intakeShare = 0.85
	// A store that takes no payloads leaves its share to the disks of the others, which a smaller gain is not worth.
	minimumIntakeGain = 2
)

// GetIntake returns the bytes per second of uploads that each store may start, and that all of them take together. No link
// is overloaded at that rate. Both are 0 if no store that takes payloads knows its link. See journal/pacing.md.
func (d Directory) GetIntake() (storeRate, clusterRate float64) {
	targets, fewestStoreCount := d.ListTargets(), len(d.Stores)
	for _, stores := range targets {
		fewestStoreCount = min(fewestStoreCount, len(stores))
		for _, store := range stores {
			// For each of its own uploads, a store receives one of every other replica. An aggregator also receives slices.
			transferCount := len(targets)
			if !store.IsCoordinator() {
				transferCount++
			}
			if rate := intakeShare * store.LinkMbit * bytesPerMegabit / float64(transferCount); rate > 0 && (storeRate == 0 || rate < storeRate) {
				storeRate = rate
			}
		}
	}
	return storeRate, storeRate * float64(fewestStoreCount*len(targets))
}

// GetIntakeLinks returns, by name, the LinkMbit of the stores that take payloads. It includes slow stores, because a low
// LinkMbit makes a store slow.
func (d Directory) GetIntakeLinks() map[string]float64 {
	d.Stores = slices.Clone(d.Stores)
	for index := range d.Stores {
		d.Stores[index].IsSlow = false
	}
	links := map[string]float64{}
	for _, stores := range d.ListTargets() {
		for _, store := range stores {
			links[store.Name] = store.LinkMbit
		}
	}
	return links
}

// markLowLinks marks the stores up to some LinkMbit as slow, if the others then take minimumIntakeGain times the uploads.
func (d Directory) markLowLinks() Directory {
	_, bestRate := d.GetIntake()
	best, marked, bestRate := d, d, minimumIntakeGain*bestRate
	for _, linkMbit := range slices.Compact(slices.Sorted(maps.Values(d.GetIntakeLinks()))) {
		marked.Stores = slices.Clone(marked.Stores)
		for index, store := range marked.Stores {
			marked.Stores[index].IsSlow = store.IsSlow || linkMbit > 0 && store.LinkMbit == linkMbit
		}
		if _, rate := marked.GetIntake(); rate > bestRate {
			best, bestRate = marked, rate
		}
	}
	return best
}
