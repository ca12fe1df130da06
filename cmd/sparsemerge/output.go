package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

const (
	jsonFlag      = "json"
	logFormatFlag = "log-format"
	logLevelFlag  = "log-level"
)

func isJSONOutput(command *cobra.Command) bool {
	return command.Flag(jsonFlag).Value.String() == "true"
}

// printResult prints result as JSON with --json, and otherwise calls printText. Tabs in the text align columns.
func printResult(command *cobra.Command, result any, printText func(output io.Writer)) error {
	if isJSONOutput(command) {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(result)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// printMessage is printResult for a text form of one line.
func printMessage(command *cobra.Command, result any, format string, arguments ...any) error {
	return printResult(command, result, func(output io.Writer) { fmt.Fprintf(output, format+"\n", arguments...) })
}

// newLogger returns the logger that the flags select. Commands use it through slog.Default.
func newLogger(command *cobra.Command) (*slog.Logger, error) {
	var level slog.Level
	levelName := command.Flag(logLevelFlag).Value.String()
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--%s is %q, expected debug, info, warn or error", logLevelFlag, levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format := command.Flag(logFormatFlag).Value.String(); format {
	case "text":
		return slog.New(slog.NewTextHandler(command.ErrOrStderr(), options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options)), nil
	default:
		return nil, fmt.Errorf("--%s is %q, expected text or json", logFormatFlag, format)
	}
}
