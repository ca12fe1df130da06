package legacy

import "sparsemerge/internal/coordinator/legacy/regression"

// convertResult stores the result and the best version of a run that was archived before ResultFormatVersion.
func (r *Run) convertResult() {
	if r.Losses.Votes == nil {
		r.Losses.Result = new(r.GetResult().Version)
		r.Losses.Votes = &Votes{Tally: regression.Tally{BestVersion: r.Losses.findBestVersion()}}
	}
}
