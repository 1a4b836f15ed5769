package dev

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/dev/demo"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/workload"
)

func newDemoCommand(globals *cmdutil.Globals) *cobra.Command {
	var options demo.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a local cluster through a link cut and the loss of a site, and verify every write",
		Long:  "The demo takes about a minute. It uses loopback ports and a temporary directory, and leaves nothing behind.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := validateDevShapeFlags(command.Flags(), &options.Cluster); err != nil {
				return err
			}
			if options.Rate > workload.MaxRate {
				return cmdutil.NewUsageError("--rate=%d: must be at most %d", options.Rate, workload.MaxRate)
			}
			options.Progress = command.ErrOrStderr()
			result, err := demo.RunDemo(command.Context(), options)
			if err != nil {
				return err
			}
			return globals.PrintResult(command, result, func(t *cmdutil.Table) { fillDemoTable(t, result) })
		},
	}
	command.Flags().IntVar(&options.Cluster.NodeCount, "nodes", devcluster.DefaultNodeCount, "storage nodes, split evenly between east and west")
	command.Flags().IntVar(&options.Cluster.ShardCount, "shards", 1024, "number of shards")
	command.Flags().IntVar(&options.Rate, "rate", 1000, "operations per second")
	return command
}

func fillDemoTable(t *cmdutil.Table, result *demo.Result) {
	t.AddRow()
	t.AddRow("Acknowledged writes", humanize.Comma(int64(result.WriteCount)))
	for _, id := range slices.Sorted(maps.Keys(result.WritesByStateID)) {
		t.AddRow(fmt.Sprintf("  with state ID %d (%s)", id, id.GetMode()), humanize.Comma(int64(result.WritesByStateID[id])))
	}
	t.AddRow("Failed requests", result.ErrorCount)
	t.AddRow("Promotion verdict", result.Verdict)
	t.AddRow("From the fence to every shard serving", fmt.Sprintf("%.1f s", result.PromotionSeconds))
	t.AddRow("Keys read back", humanize.Comma(int64(result.ReadBackCount)))
	t.AddRow("Transfers across shards", humanize.Comma(int64(result.Transfers.AppliedCount)))
	t.AddRow("Total of all accounts at the start", humanize.Comma(result.Transfers.OpeningTotal))
	t.AddRow("  after the loss of both sites in turn", humanize.Comma(result.Transfers.ClosingTotal))
	t.AddRow("Missing writes", result.MissingWriteCount)
	t.AddRow("Wrong answers", result.WrongAnswerCount)
	t.AddRow()
	t.AddRow(fmt.Sprintf("Verified in %.0f s: no acknowledged write was lost, and the total is unchanged.", result.DurationSeconds))
}
