package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
)

// usageTables are the tables of `twinkv top`, in the order of its output.
var usageTables = []struct {
	name string
	fill func(*cmdutil.Table, *twinkvv1.Usage)
}{
	{"shards", fillHotShardTable}, {"keys", fillHotKeyTable}, {"sizes", fillShardSizeTable}, {"nodes", fillNodeUsageTable},
}

func newTopCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "top [shards] [keys] [sizes] [nodes]",
		Short: "Show the hottest shards and keys, the largest shards, and each node's disk use and compaction debt",
		Args:  cobra.OnlyValidArgs,
	}
	for _, usageTable := range usageTables {
		command.ValidArgs = append(command.ValidArgs, usageTable.name)
	}
	limit := command.Flags().Uint32("limit", 10, "maximum number of shards or keys in each table")
	command.RunE = func(command *cobra.Command, tableNames []string) error {
		if *limit == 0 {
			return cmdutil.NewUsageError("--limit=0: must be at least 1")
		}
		usage, err := cmdutil.CallAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.Usage, error) {
			return admin.GetUsage(ctx, &twinkvv1.GetUsageRequest{Limit: *limit})
		})
		if err != nil {
			return err
		}
		warnIfPartial(command, usage)
		return globals.PrintResult(command, usage, func(t *cmdutil.Table) {
			isFirst := true
			for _, usageTable := range usageTables {
				if len(tableNames) > 0 && !slices.Contains(tableNames, usageTable.name) {
					continue
				}
				if !isFirst {
					t.AddRow()
				}
				isFirst = false
				usageTable.fill(t, usage)
			}
		})
	}
	return command
}

func warnIfPartial(command *cobra.Command, usage *twinkvv1.Usage) {
	for _, node := range usage.Nodes {
		if node.Error != "" {
			fmt.Fprintf(command.ErrOrStderr(), "twinkv: the result is partial: node=%s did not answer: %s\n",
				cmdutil.QuoteUnprintable(node.Name), cmdutil.QuoteUnprintable(node.Error))
		}
	}
	if usage.MeasuredShardCount < usage.ShardCount {
		fmt.Fprintf(command.ErrOrStderr(), "twinkv: the sizes cover %d of %d shards\n", usage.MeasuredShardCount, usage.ShardCount)
	}
}

var rateHeadings = []any{"WRITES/S", "READS/S", "WRITTEN/S", "SAMPLES"}

func formatRateCells(rate *twinkvv1.RequestRate) []any {
	return []any{
		fmt.Sprintf("%.0f", rate.GetWritesPerSecond()), fmt.Sprintf("%.0f", rate.GetReadsPerSecond()),
		formatByteCount(int64(rate.GetWrittenBytesPerSecond())), rate.GetSampleCount(),
	}
}

func formatByteCount(size int64) string { return humanize.Bytes(uint64(max(size, 0))) }

func fillHotShardTable(t *cmdutil.Table, usage *twinkvv1.Usage) {
	if len(usage.HotShards) == 0 {
		t.AddRow("No hot shard was found.")
		return
	}
	t.AddRow(append([]any{"HOT SHARD", "NODE"}, rateHeadings...)...)
	for _, shard := range usage.HotShards {
		t.AddRow(append([]any{shard.Shard, shard.Node}, formatRateCells(shard.Rate)...)...)
	}
}

func fillHotKeyTable(t *cmdutil.Table, usage *twinkvv1.Usage) {
	if len(usage.HotKeys) == 0 {
		t.AddRow("No hot key was found.")
		return
	}
	t.AddRow(slices.Concat([]any{"SHARD", "NODE"}, rateHeadings, []any{"HOT KEY"})...)
	for _, key := range usage.HotKeys {
		t.AddRow(slices.Concat([]any{key.Shard, key.Node}, formatRateCells(key.Rate), []any{key.QuotedKey})...)
	}
}

func fillShardSizeTable(t *cmdutil.Table, usage *twinkvv1.Usage) {
	t.AddRow("SHARD", "LEADER", "SIZE")
	for _, shard := range usage.LargestShards {
		t.AddRow(shard.Shard, shard.Node, formatByteCount(shard.SizeBytes))
	}
}

func fillNodeUsageTable(t *cmdutil.Table, usage *twinkvv1.Usage) {
	t.AddRow("NODE", "SITE", "WRITES/S", "READS/S", "DISK", "FREE", "WRITABLE", "STATE", "COMPACTION DEBT", "SUBLEVELS")
	for _, node := range usage.Nodes {
		disk := node.GetDisk()
		cells := append(formatRateCells(node.Rate)[:2],
			formatByteCount(disk.GetTotalBytes()), formatByteCount(disk.GetFreeBytes()), formatByteCount(disk.GetWritableBytes()),
			formatByteCount(disk.GetStateBytes()), formatByteCount(disk.GetCompactionDebtBytes()), disk.GetLevel0SublevelCount())
		if node.Error != "" {
			cells = slices.Repeat([]any{"?"}, len(cells))
		}
		t.AddRow(append([]any{node.Name, node.Site}, cells...)...)
	}
}
