package health

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrendSaysWhetherMoreTimeIsWorthwhile(t *testing.T) {
	for name, test := range map[string]struct {
		pointCount uint32
		getLoss    func(minutes float64) float64
		expected   string
	}{
		"early":       {7, func(minutes float64) float64 { return 4 - minutes/10 }, "unknown"},
		"improving":   {60, func(minutes float64) float64 { return 3 + math.Exp(-minutes/30) }, "falling"},
		"converged":   {240, func(minutes float64) float64 { return 3 + math.Exp(-minutes/30) }, "flat"},
		"small noise": {60, func(minutes float64) float64 { return 3 + 0.003*math.Sin(2*minutes) }, "flat"},
		"large noise": {60, func(minutes float64) float64 { return 3 + 0.1*math.Sin(2*minutes) }, "unknown"},
		"overfitting": {60, func(minutes float64) float64 { return 3 + math.Abs(minutes-40)/100 }, "rising"},
	} {
		curve := Curve{BaseLoss: 4}
		for version := range test.pointCount {
			curve.Points = append(curve.Points, CurvePoint{Version: version, TrainedSeconds: 60 * float64(version), Loss: test.getLoss(float64(version))})
		}
		report := curve.AssessTrend()
		require.Equal(t, test.expected, report.Trend, name)
		if name == "overfitting" {
			require.Contains(t, report.Advice, "+0.1400 ± 0.0000 in the last 14m0s")
		}
	}
}

func TestFallingPointsDoNotHideLaterVersions(t *testing.T) {
	curve := Curve{BaseLoss: 4, NonFiniteVersion: new(uint32(30))}
	for version := range uint32(60) {
		curve.Points = append(curve.Points, CurvePoint{Version: version, TrainedSeconds: float64(version), Loss: 4 - float64(version)/100})
	}
	require.Equal(t, "falling", curve.AssessTrendAt(70).Trend)
	require.Equal(t, "unknown", curve.AssessTrendAt(100).Trend)
	curve.NonFiniteVersion = new(uint32(60))
	require.Equal(t, "rising", curve.AssessTrendAt(100).Trend)
}
