package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/spreadsheet"
)

var auditColumns = []string{"sequence", "time", "event", "run", "round", "member", "member_name", "code", "count", "detail"}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "audit",
		Short:   "Print the audit log",
		Long:    "Print the replicated audit log, oldest first. With --json, each line is one record.",
		Example: "  sparsemerge audit --event refused --member \"Adler & Roth\"\n  sparsemerge audit --csv > audit.csv",
		Args:    cobra.NoArgs,
	}
	var filter operator.AuditFilter
	command.Flags().Uint64Var(&filter.After, "after", 0, "skip the records up to this `sequence` number")
	command.Flags().StringVar(&filter.Event, "event", "", "only this event, such as refused or version_published")
	command.Flags().StringVar(&filter.MemberName, "member", "", "only the member with this `name`")
	command.Flags().StringVar(&filter.Run, "run", "", "only the run with this name or id")
	isCSV := command.Flags().Bool("csv", false, "print CSV for a spreadsheet")
	command.PreRunE = func(*cobra.Command, []string) error {
		if events := protocol.ListAuditEvents(); filter.Event != "" && !slices.Contains(events, filter.Event) {
			return withExitCode(exitUsage, fmt.Errorf("--event is %q, expected one of %s", filter.Event, strings.Join(events, ", ")))
		}
		return nil
	}
	setTransferAction(command, func(ctx context.Context, cluster *operator.Operator, _ []string) error {
		output := bufio.NewWriter(command.OutOrStdout())
		printRecord := func(record operator.AuditRecord) error { return printAuditLine(output, record) }
		switch {
		case *isCSV && isJSONOutput(command):
			return withExitCode(exitUsage, errors.New("--csv and --json exclude each other"))
		case *isCSV:
			if err := spreadsheet.WriteTable(output, [][]string{auditColumns}); err != nil {
				return err
			}
			printRecord = func(record operator.AuditRecord) error { return spreadsheet.WriteRows(output, listAuditCells(record)) }
		case isJSONOutput(command):
			printRecord = func(record operator.AuditRecord) error { return json.NewEncoder(output).Encode(record) }
		}
		err := cluster.ReadAudit(ctx, filter, printRecord)
		return errors.Join(err, output.Flush())
	})
	return command
}

// listAuditCells returns the values of auditColumns. Absent values are empty.
func listAuditCells(record operator.AuditRecord) []string {
	formatNumber := func(value uint64) string { return strings.TrimPrefix(strconv.FormatUint(value, 10), "0") }
	run := ""
	if !record.Run.IsZero() {
		run = record.Run.String()
	}
	if record.IsExperiment {
		record.Detail += "; experiment"
	}
	if record.Members != nil {
		record.Detail += fmt.Sprintf("; members %q", record.Members)
	}
	if record.Settings != nil {
		settings, _ := json.Marshal(record.Settings) // They were decoded from JSON.
		record.Detail += fmt.Sprintf("; base model %q; objective %q; settings %s", record.Subject.FormatBaseModel(), record.Subject.Objective, settings)
	}
	return []string{
		formatNumber(record.Sequence), record.Time.Format(time.RFC3339), record.Event, run, formatNumber(uint64(record.Round)),
		formatNumber(uint64(record.Member)), record.MemberName, string(record.Code), formatNumber(record.Count), record.Detail,
	}
}

func printAuditLine(output io.Writer, record operator.AuditRecord) error {
	const unnamedColumnCount = 3
	cells := listAuditCells(record)
	var line strings.Builder
	fmt.Fprintf(&line, "%6s  %s  %-18s", cells[0], cells[1], cells[2])
	for index := unnamedColumnCount; index < len(cells); index++ {
		switch name, cell := auditColumns[index], cells[index]; {
		case cell == "":
		case name == "run":
			fmt.Fprintf(&line, " run=%.8s", cell)
		case name == "member_name" || name == "detail":
			fmt.Fprintf(&line, " %s=%q", name, cell)
		default:
			fmt.Fprintf(&line, " %s=%s", name, cell)
		}
	}
	_, err := fmt.Fprintln(output, line.String())
	return err
}
