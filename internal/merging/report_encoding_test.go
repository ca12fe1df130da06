package merging

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/learning/screening"
)

var testMeasureRequest = MeasureRequest{
	Sample: screening.Sample{Partitions: []int{4, 5}}, Candidates: make([]placement.Payload, 2), Updates: make([]placement.Payload, 2),
}

func createReport() screening.Report {
	report := screening.Report{References: []int{1, 0}, Measurements: []screening.Measurement{
		{Sketches: map[int]*screening.SignSketch{4: {1, -2}, 5: {3}}}, {Sketches: map[int]*screening.SignSketch{4: {255: -7}, 5: {}}},
	}}
	report.Measurements[1].ZScores[63] = -1.5
	return report
}

func TestReportMustHaveTheCountsOfItsRequest(t *testing.T) {
	report := createReport()
	content := EncodeReport(report, testMeasureRequest.Sample)
	require.Len(t, content, getMaximumReportSize(testMeasureRequest))
	decoded, err := DecodeReport(content, testMeasureRequest)
	require.NoError(t, err)
	require.Equal(t, report, decoded)
	for size := range content {
		_, err = DecodeReport(content[:size], testMeasureRequest)
		require.Error(t, err, "%d bytes", size)
	}
	report.Measurements = append(report.Measurements, screening.Measurement{})
	_, err = DecodeReport(EncodeReport(report, testMeasureRequest.Sample), testMeasureRequest)
	require.Error(t, err)
}

func FuzzDecodeReport(f *testing.F) {
	f.Add(EncodeReport(createReport(), testMeasureRequest.Sample))
	f.Fuzz(func(t *testing.T, content []byte) {
		if report, err := DecodeReport(content, testMeasureRequest); err == nil {
			require.True(t, report.HasShape(2, 2))
			require.Len(t, EncodeReport(report, testMeasureRequest.Sample), len(content))
		}
	})
}
