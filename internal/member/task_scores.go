package member

import (
	"context"

	"sparsemerge/internal/format/protocol"
)

// ReportTaskScores sends the member's scores of a version. They depend on its own examples without noise,
// so it refuses them in a private run, and from a member that has ever asked for privacy or trained with it.
func ReportTaskScores(ctx context.Context, directory string, run protocol.RunID, report protocol.TaskReport) error {
	cluster, err := NewClient(directory)
	if err != nil {
		return err
	}
	current, err := readState(directory)
	if err != nil {
		return err
	}
	experiment := current.findExperiment(run)
	view, err := ReadView(ctx, directory, experiment, cluster.SelectExperiment(experiment))
	if err != nil {
		return explainError(err)
	}
	if readPrivacyStatus(directory, current) != nil || view.Privacy.IsRequired() {
		return protocol.NewRefusal(protocol.CodeForbidden, "the scores are not sent, because this member or the run uses differential privacy, which does not cover them")
	}
	return cluster.ReportTaskScores(ctx, run, report)
}
