package member

import "time"

// intervalCount is the number of intervals that one estimate covers. An outage spoils at most two of them.
const intervalCount = 4

// linkSample is the progress of a continuous download when it reaches another delta.
type linkSample struct {
	time          time.Time
	receivedBytes int64
	newestVersion uint32
	deltaSize     int64
}

// linkMonitor holds the last samples, with at least one publication between each two.
type linkMonitor []linkSample

// addSample returns the transfer time of a mean delta and the mean time between versions, or zeros without a new estimate.
// The rate is that of the fastest interval, so an outage does not make the link look slow.
func (m *linkMonitor) addSample(sample linkSample) (deltaSeconds, roundSeconds, bytesPerSecond float64) {
	if len(*m) > 0 && sample.newestVersion <= (*m)[len(*m)-1].newestVersion {
		return 0, 0, 0
	}
	*m = append((*m)[max(0, len(*m)-intervalCount):], sample)
	samples := *m
	if len(samples) <= intervalCount {
		return 0, 0, 0
	}
	var meanSize float64
	for index, end := range samples[1:] {
		start := samples[index]
		bytesPerSecond = max(bytesPerSecond, float64(end.receivedBytes-start.receivedBytes)/end.time.Sub(start.time).Seconds())
		meanSize += float64(end.deltaSize) / intervalCount
	}
	return meanSize / bytesPerSecond, sample.time.Sub(samples[0].time).Seconds() / float64(sample.newestVersion-samples[0].newestVersion), bytesPerSecond
}
