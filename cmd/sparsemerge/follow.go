package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/operator"
)

func newRunFollowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "follow DIRECTORY",
		Short: "Pass a run's versions to an evaluation program, such as sparsemerge-evaluate",
		Long: "Until the run or the input ends, write successive verified versions to DIRECTORY as a PEFT adapter. For each, print\n" +
			"{\"version\"}, read {\"loss\", \"base_loss\", \"sample\"} from standard input, store the loss for `sparsemerge status`,\n" +
			"and print {\"run\", \"curve\"}. Each message is one line of JSON. \"sample\" is any name of the held-out data.\n" +
			"An answer may also have \"scores\": [{\"task\", \"base_score\", \"score\"}], from 0 to 1.",
		Args:   cobra.ExactArgs(1),
		PreRun: reduceHeapGrowth,
	}
	selector := addRunFlag(command)
	setTransferAction(command, func(ctx context.Context, cluster *operator.Operator, arguments []string) error {
		if err := operator.CheckExportDirectory(arguments[0]); err != nil {
			return err
		}
		run, err := cluster.FindRun(ctx, *selector)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		measurements, output := make(chan operator.Measurement), json.NewEncoder(command.OutOrStdout())
		go func() { cancel(readMeasurements(json.NewDecoder(command.InOrStdin()), measurements)) }()
		evaluator := operator.Evaluator{Operator: cluster, Run: run.ID, AdapterDirectory: arguments[0]}
		evaluator.OnCurve = func(curve health.CurveReport) error {
			return output.Encode(map[string]any{"run": run.ID, "curve": curve})
		}
		evaluator.MeasureVersion = func(version uint32) (operator.Measurement, error) {
			if err := output.Encode(map[string]any{"version": version}); err != nil {
				cancel(err)
			}
			select {
			case measurement := <-measurements:
				return measurement, nil
			case <-ctx.Done():
				return operator.Measurement{}, context.Cause(ctx)
			}
		}
		if err := evaluator.FollowRun(ctx); !errors.Is(context.Cause(ctx), io.EOF) {
			return err
		}
		return nil
	})
	return command
}

// readMeasurements returns when the input ends, so that the command does not outlive the evaluation program.
func readMeasurements(input *json.Decoder, measurements chan<- operator.Measurement) error {
	input.DisallowUnknownFields()
	for {
		var measurement operator.Measurement
		if err := input.Decode(&measurement); err != nil {
			return fmt.Errorf("read a loss from standard input: %w", err)
		}
		measurements <- measurement
	}
}
