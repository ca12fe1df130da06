package health

import (
	"fmt"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"sparsemerge/internal/format/protocol"
)

// journal/operator-evaluation.md has the reasons for these constants.
const (
	// The trend is that of the last recentTimeShare of the training time, and of at least minimumPointCount points.
	recentTimeShare   = 0.25
	minimumPointCount = 5
	// negligibleShare is the part of the adapter's whole improvement that does not justify that time.
	negligibleShare = 0.01
)

// Curve is the loss of a run's versions on the operator's own held-out files.
type Curve struct {
	// BaseLoss is the loss without the adapter.
	BaseLoss float64 `json:"base_loss"`
	// Points are sorted by version.
	Points []CurvePoint `json:"points"`
	// NonFiniteVersion is the newest version whose loss is not finite, or nil. Points omits such versions.
	NonFiniteVersion *uint32 `json:"non_finite_version,omitempty"`
}

// CurvePoint is the loss of the version that was published after TrainedSeconds of training.
type CurvePoint struct {
	Version        uint32  `json:"version"`
	TrainedSeconds float64 `json:"trained_seconds"`
	Loss           float64 `json:"loss"`
	// Scores has the same tasks in every point.
	Scores []protocol.TaskScore `json:"scores,omitempty"`
}

// CurveReport says whether more training time is worthwhile.
type CurveReport struct {
	Curve
	// Trend is "falling", "flat", "rising" or "unknown", and Advice states it with its figures.
	Trend  string `json:"trend"`
	Advice string `json:"advice"`
}

// AssessTrend compares the change of a line through the recent points with its noise and with the whole improvement.
func (c Curve) AssessTrend() CurveReport {
	if version := c.NonFiniteVersion; version != nil && (len(c.Points) == 0 || *version > c.Points[len(c.Points)-1].Version) {
		return CurveReport{c, "rising", fmt.Sprintf("more time makes the adapter worse: the loss of version %d is not finite", *version)}
	}
	recent := c.listRecentPoints()
	if len(recent) == 0 {
		return CurveReport{c, "unknown", "too few versions are evaluated to tell whether more time is worth it"}
	}
	last := recent[len(recent)-1]
	seconds := last.TrainedSeconds - recent[0].TrainedSeconds
	slope, standardError := fitLine(recent)
	change, noise, negligible := slope*seconds, 2*standardError*seconds, negligibleShare*math.Abs(c.BaseLoss-last.Loss)
	trend, conclusion := "unknown", "too noisy to tell whether more time is worth it"
	switch {
	case change < -max(noise, negligible):
		trend, conclusion = "falling", "more time is still worth it"
	case change > max(noise, negligible):
		trend, conclusion = "rising", "more time makes the adapter worse"
	case noise <= negligible:
		trend, conclusion = "flat", "more time gains little"
	}
	period := protocol.ConvertSeconds(seconds).Round(time.Second)
	return CurveReport{c, trend, fmt.Sprintf("%s: the loss changed by %+.4f ± %.4f in the last %s of training", conclusion, change, noise, period)}
}

// AssessTrendAt is AssessTrend for a run that has trained for trainedSeconds, which an outdated curve does not describe.
func (c Curve) AssessTrendAt(trainedSeconds float64) CurveReport {
	report := c.AssessTrend()
	if (report.Trend == "falling" || report.Trend == "flat") && c.Points[len(c.Points)-1].TrainedSeconds < (1-recentTimeShare)*trainedSeconds {
		return CurveReport{c, "unknown", "no recent version is evaluated, so it is unknown whether more time is worth it"}
	}
	return report
}

// listRecentPoints returns nil unless the second half of the training time has minimumPointCount points.
func (c Curve) listRecentPoints() []CurvePoint {
	if len(c.Points) < minimumPointCount {
		return nil
	}
	totalSeconds := c.Points[len(c.Points)-1].TrainedSeconds
	start := slices.IndexFunc(c.Points, func(point CurvePoint) bool { return point.TrainedSeconds >= (1-recentTimeShare)*totalSeconds })
	recent := c.Points[max(0, min(start, len(c.Points)-minimumPointCount)):]
	if seconds := recent[0].TrainedSeconds; seconds < totalSeconds/2 || seconds == totalSeconds {
		return nil
	}
	return recent
}

// fitLine returns the least-squares slope of the loss per second.
func fitLine(points []CurvePoint) (slope, standardError float64) {
	var seconds, losses []float64
	for _, point := range points {
		seconds, losses = append(seconds, point.TrainedSeconds), append(losses, point.Loss)
	}
	_, slope = stat.LinearRegression(seconds, losses, nil, false)
	varianceRatio := stat.Variance(losses, nil) / stat.Variance(seconds, nil)
	return slope, math.Sqrt(max(0, varianceRatio-slope*slope) / float64(len(points)-2))
}
