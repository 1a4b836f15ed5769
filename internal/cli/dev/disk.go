package dev

import (
	"context"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

func newDevDiskCommand(flags *devFlags) *cobra.Command {
	command := &cobra.Command{Use: "disk", Short: "Roll back or corrupt the data directory of a process"}
	command.AddCommand(
		newDevCopyCommand(flags, "save", "Copy the data directory; a running process is paused meanwhile", (*devcluster.Cluster).SaveDisk),
		newDevCopyCommand(flags, "restore", "Kill the process and move the saved copy over its data directory", (*devcluster.Cluster).RestoreDisk),
		newDevFlipBitsCommand(flags),
	)
	return command
}

func newDevCopyCommand(flags *devFlags, name, summary string, apply func(*devcluster.Cluster, context.Context, string) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " NAME", Short: summary, Args: cobra.ExactArgs(1),
		RunE: flags.bindAction(func(ctx context.Context, command *cobra.Command, cluster *devcluster.Cluster, names []string) error {
			if err := apply(cluster, ctx, names[0]); err != nil {
				return err
			}
			return flags.printProcesses(command, cluster, names)
		}),
	}
}

func newDevFlipBitsCommand(flags *devFlags) *cobra.Command {
	command := &cobra.Command{Use: "flip-bits NAME", Short: "Kill the process and flip random bits in its files", Args: cobra.ExactArgs(1)}
	var selection devcluster.FileSelection
	command.Flags().StringVar(&selection.Pattern, "files", "", "glob relative to the data directory, such as 'store/wal/*.wal' (default: all files)")
	bitCount := command.Flags().Uint16("count", 1, "bits to flip in each file")
	seed := command.Flags().Uint64("seed", 1, "seed of the bits' offsets")
	command.RunE = flags.bindAction(func(ctx context.Context, command *cobra.Command, cluster *devcluster.Cluster, names []string) error {
		corrupt := devcluster.FlipRandomBits(rand.New(rand.NewPCG(*seed, 0)), int(*bitCount))
		paths, err := cluster.CorruptFiles(ctx, names[0], selection, corrupt)
		if err != nil {
			return err
		}
		return flags.PrintResult(command, append([]string{}, paths...), func(t *cmdutil.Table) {
			if len(paths) == 0 {
				t.AddRow("No file matches.")
			}
			for _, path := range paths {
				t.AddRow(path)
			}
		})
	})
	return command
}
