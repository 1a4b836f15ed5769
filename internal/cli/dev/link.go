package dev

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
)

func newDevLinkCommand(flags *devFlags) *cobra.Command {
	command := &cobra.Command{Use: "link", Short: "Change or inspect the emulated link between the sites"}
	heal := newDevFaultCommand(flags, "heal", "Remove every fault of the link", func(ctx context.Context, cluster *devcluster.Cluster) error {
		return cluster.HealLink(ctx)
	})
	command.AddCommand(newDevCutCommand(flags), newDevFlapCommand(flags), newDevGrayCommand(flags), newDevBandwidthCommand(flags),
		newDevDelayCommand(flags), heal, newDevLinkStatusCommand(flags), newDevLinkServeCommand(flags))
	return command
}

// newDevFaultCommand returns a command that runs change and prints the resulting faults.
func newDevFaultCommand(flags *devFlags, name, summary string, change func(context.Context, *devcluster.Cluster) error) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: flags.bindAction(func(ctx context.Context, command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
			if err := change(ctx, cluster); err != nil {
				return err
			}
			status, err := cluster.GetLinkStatus(ctx, 0)
			if err != nil {
				return err
			}
			return flags.PrintResult(command, status.Faults, func(t *cmdutil.Table) { t.AddRow("Link: " + describeLinkFaults(status.Faults)) })
		}),
	}
}

func addCutScopeFlags(command *cobra.Command, cut *link.Cut) {
	command.Flags().StringVar(&cut.FromSite, "from", "", "discard only what this site sends")
	command.Flags().StringSliceVar(&cut.Nodes, "nodes", nil, "affect only these processes, separated by commas")
}

func newDevCutCommand(flags *devFlags) *cobra.Command {
	var cut link.Cut
	command := newDevFaultCommand(flags, "cut", "Silently discard the traffic between the sites", func(ctx context.Context, cluster *devcluster.Cluster) error {
		return cluster.CutLink(ctx, cut)
	})
	addCutScopeFlags(command, &cut)
	return command
}

func newDevFlapCommand(flags *devFlags) *cobra.Command {
	var cut link.Cut
	command := newDevFaultCommand(flags, "flap", "Cut the link periodically, starting now", func(ctx context.Context, cluster *devcluster.Cluster) error {
		if cut.Down <= 0 || cut.Down >= cut.Period {
			return cmdutil.NewUsageError("--down=%s: must be positive and less than --period=%s", cut.Down, cut.Period)
		}
		return cluster.CutLink(ctx, cut)
	})
	addCutScopeFlags(command, &cut)
	command.Flags().DurationVar(&cut.Down, "down", 3*time.Second, "duration of each outage")
	command.Flags().DurationVar(&cut.Period, "period", time.Minute, "time from the start of one outage to the start of the next")
	return command
}

func newDevGrayCommand(flags *devFlags) *cobra.Command {
	var p99 time.Duration
	command := newDevFaultCommand(flags, "gray", "Stall connections at random, which raises the tail latency", func(ctx context.Context, cluster *devcluster.Cluster) error {
		return cluster.SetLinkGray(ctx, p99)
	})
	command.Flags().DurationVar(&p99, "p99", 40*time.Millisecond, "99th percentile of the round trip")
	return command
}

func newDevBandwidthCommand(flags *devFlags) *cobra.Command {
	var megabits float64
	command := newDevFaultCommand(flags, "bandwidth", "Change the bandwidth without telling the cluster", func(ctx context.Context, cluster *devcluster.Cluster) error {
		if !(megabits > 0) || math.IsInf(megabits, 0) {
			return cmdutil.NewUsageError("--mbit=%v: must be positive and finite", megabits)
		}
		return cluster.SetLinkBandwidth(ctx, megabits)
	})
	command.Flags().Float64Var(&megabits, "mbit", 0, "bandwidth in Mbit/s, each way")
	return command
}

func newDevDelayCommand(flags *devFlags) *cobra.Command {
	var name string
	var delay time.Duration
	command := newDevFaultCommand(flags, "delay", "Lengthen the cross-site round trip of one process", func(ctx context.Context, cluster *devcluster.Cluster) error {
		if name == "" {
			return cmdutil.NewUsageError("--node is required")
		}
		return cluster.SetNodeDelay(ctx, name, delay)
	})
	command.Flags().StringVar(&name, "node", "", "name of the process")
	command.Flags().DurationVar(&delay, "extra", 50*time.Millisecond, "addition to its round trip")
	return command
}

func describeLinkFaults(faults link.Faults) string {
	var parts []string
	for _, cut := range faults.Cuts {
		part := "cut"
		if cut.Period > 0 {
			part += fmt.Sprintf(" for %s of every %s", cut.Down, cut.Period)
		}
		if cut.FromSite != "" {
			part += " from " + cut.FromSite
		}
		if len(cut.Nodes) > 0 {
			part += " for " + strings.Join(cut.Nodes, ", ")
		}
		parts = append(parts, part)
	}
	if faults.GrayP99 > 0 {
		parts = append(parts, fmt.Sprint("gray with a p99 of ", faults.GrayP99))
	}
	if faults.Megabits > 0 {
		parts = append(parts, fmt.Sprintf("limited to %v Mbit/s", faults.Megabits))
	}
	for _, name := range slices.Sorted(maps.Keys(faults.NodeDelays)) {
		parts = append(parts, fmt.Sprintf("%s delayed by %s", name, faults.NodeDelays[name]))
	}
	return cmp.Or(strings.Join(parts, "; "), "healthy")
}

func newDevLinkStatusCommand(flags *devFlags) *cobra.Command {
	var secondCount int
	command := &cobra.Command{
		Use: "status", Short: "Show the faults and the bytes per second, direction and lane", Args: cobra.NoArgs,
		RunE: flags.bindAction(func(ctx context.Context, command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
			if secondCount < 0 {
				return cmdutil.NewUsageError("--seconds=%d: must not be negative", secondCount)
			}
			status, err := cluster.GetLinkStatus(ctx, secondCount)
			if err != nil {
				return err
			}
			return flags.PrintResult(command, status, func(t *cmdutil.Table) { fillLinkTable(t, &status) })
		}),
	}
	command.Flags().IntVar(&secondCount, "seconds", 5, "number of recent seconds to show")
	return command
}

func fillLinkTable(t *cmdutil.Table, status *link.Status) {
	t.AddRow(fmt.Sprintf("Link of %s and %v Mbit/s: %s", status.Options.RoundTrip, status.Options.Megabits, describeLinkFaults(status.Faults)))
	t.AddRow()
	t.AddRow("FROM", "TO", "SECOND", "CONTROL", "FOREGROUND", "BULK", "STREAM", "SUM")
	for _, direction := range status.Directions {
		addBytes := func(label string, bytes link.LaneBytes) {
			cells := []any{direction.FromSite, direction.ToSite, label}
			for _, size := range []int64{bytes.Control, bytes.Foreground, bytes.Bulk, bytes.Stream, bytes.GetSum()} {
				cells = append(cells, humanize.IBytes(uint64(size)))
			}
			t.AddRow(cells...)
		}
		for i, bytes := range direction.Seconds {
			addBytes(status.FirstSecondAt.Add(time.Duration(i)*time.Second).Format(time.TimeOnly), bytes)
		}
		addBytes("total", direction.Total)
	}
}

func newDevLinkServeCommand(flags *devFlags) *cobra.Command {
	return &cobra.Command{
		Use: "serve", Short: "Run the link emulator; `dev up` starts it", Args: cobra.NoArgs, Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := flags.openCluster()
			if err != nil {
				return err
			}
			return cluster.ServeLink(command.Context())
		},
	}
}
