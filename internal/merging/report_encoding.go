package merging

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"sparsemerge/internal/learning/screening"
)

// A report is little-endian: the count of references (uint8) and their indices (uint8 each), and then, for each update, its
// ZScores and, for each partition of the sample, a bool and the sketch if that is true. The request determines every other count.

// getMaximumReportSize returns the size of a report to request in which every update has every sketch.
func getMaximumReportSize(request MeasureRequest) int {
	measurementSize := binary.Size(screening.Measurement{}.ZScores) + len(request.Sample.Partitions)*(1+binary.Size(screening.SignSketch{}))
	return 1 + len(request.Candidates) + len(request.Updates)*measurementSize
}

// EncodeReport requires the report to a request with at most MaximumMeasureCount candidates.
func EncodeReport(report screening.Report, sample screening.Sample) []byte {
	content := []byte{byte(len(report.References))}
	for _, index := range report.References {
		content = append(content, byte(index))
	}
	appendValue := func(value any) { content, _ = binary.Append(content, binary.LittleEndian, value) } // Each type has a fixed size.
	for _, measurement := range report.Measurements {
		appendValue(measurement.ZScores[:])
		for _, partition := range sample.Partitions {
			sketch := measurement.Sketches[partition]
			if appendValue(sketch != nil); sketch != nil {
				appendValue(sketch[:])
			}
		}
	}
	return content
}

// DecodeReport is the inverse of EncodeReport, for untrusted content. It allocates no more than request calls for.
func DecodeReport(content []byte, request MeasureRequest) (report screening.Report, err error) {
	reader := bytes.NewReader(content)
	readValue := func(value any) {
		if err == nil {
			err = binary.Read(reader, binary.LittleEndian, value)
		}
	}
	var referenceCount, index uint8
	readValue(&referenceCount)
	for range referenceCount {
		readValue(&index)
		report.References = append(report.References, int(index))
	}
	report.Measurements = make([]screening.Measurement, len(request.Updates))
	for position := range report.Measurements {
		measurement := &report.Measurements[position]
		readValue(measurement.ZScores[:])
		measurement.Sketches = map[int]*screening.SignSketch{}
		for _, partition := range request.Sample.Partitions {
			var hasSketch bool
			if readValue(&hasSketch); hasSketch {
				measurement.Sketches[partition] = new(screening.SignSketch)
				readValue(measurement.Sketches[partition][:])
			}
		}
	}
	if err == nil && (reader.Len() > 0 || !report.HasShape(len(request.Candidates), len(request.Updates))) {
		err = errors.New("it has further bytes, or a reference that is no candidate")
	}
	if err != nil {
		return screening.Report{}, fmt.Errorf("the report does not fit %d candidates and %d updates: %w", len(request.Candidates), len(request.Updates), err)
	}
	return report, nil
}
