package weights

import (
	"io"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
)

// WriteRefinement writes the refinement that leads to version from its preview on grids.
func WriteRefinement(p *codec.Partitioning, writer io.Writer, version []float32, grids Grids) error {
	return codec.WriteRefinement(p, writer, version, func(start int, preview []float32) {
		grids.roundStripe(p, start, preview, version[start:start+len(preview)])
	})
}

// WriteBackwardRefinement writes the refinement that leads to version from a later one.
func WriteBackwardRefinement(p *codec.Partitioning, writer io.Writer, version, later []float32) error {
	return codec.WriteRefinement(p, writer, version, func(start int, approximations []float32) { copy(approximations, later[start:]) })
}

// ApplyRefinement moves values from a preview or a later version to the refinement's version, and returns their digest. After an error, their content is undefined.
func ApplyRefinement(p *codec.Partitioning, values []float32, refinement io.Reader) (digest.Digest, error) {
	if err := codec.ApplyRefinement(p, values, refinement); err != nil {
		return digest.Digest{}, err
	}
	return ComputeDigest(p, values), nil
}
