package dev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// NewCommands returns the top-level commands of this package.
func NewCommands(globals *cmdutil.Globals) []*cobra.Command {
	return []*cobra.Command{
		newBenchCommand(globals),
		newChaosCommand(globals),
		newDemoCommand(globals),
		newDevCommand(globals),
	}
}

// devFlags holds the flags that every dev command accepts.
type devFlags struct {
	*cmdutil.Globals
	directory string
	timeout   time.Duration
}

func newDevCommand(globals *cmdutil.Globals) *cobra.Command {
	flags := &devFlags{Globals: globals}
	command := &cobra.Command{Use: "dev", Short: "Run a two-site cluster on this machine and inject faults"}
	command.PersistentFlags().StringVar(&flags.directory, "dir", "", "directory of the cluster's configuration, data and logs")
	command.PersistentFlags().DurationVar(&flags.timeout, "timeout", 3*time.Minute, "timeout for starting and stopping processes")
	command.AddCommand(
		newDevUpCommand(flags), newDevListCommand(flags), newDevDownCommand(flags), newDevAddCommand(flags), newDevLinkCommand(flags),
		newDevDiskCommand(flags),
		newDevTargetCommand(flags, "kill", "Kill processes with SIGKILL and wait until they are gone", (*devcluster.Cluster).KillProcesses),
		newDevTargetCommand(flags, "stop", "Shut processes down gracefully and wait until they are gone", (*devcluster.Cluster).TerminateProcesses),
		newDevTargetCommand(flags, "start", "Start stopped processes and wait until they listen", (*devcluster.Cluster).StartProcesses),
		newDevTargetCommand(flags, "pause", "Freeze processes with SIGSTOP", (*devcluster.Cluster).PauseProcesses),
		newDevTargetCommand(flags, "resume", "Continue paused processes", (*devcluster.Cluster).ResumeProcesses),
		newDevTargetCommand(flags, "wipe", "Kill processes and delete their data directories", (*devcluster.Cluster).WipeProcesses),
	)
	return command
}

func (f *devFlags) openCluster() (*devcluster.Cluster, error) {
	if f.directory == "" {
		return nil, cmdutil.NewUsageError("--dir is required")
	}
	binaryPath, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cluster, err := devcluster.Open(f.directory, binaryPath)
	if err != nil {
		return nil, cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	}
	return cluster, nil
}

// devAction is the body of a command that acts on an existing cluster.
type devAction func(ctx context.Context, command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error

// bindAction returns a RunE function that opens the cluster and applies --timeout.
func (f *devFlags) bindAction(action devAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := f.openCluster()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
		defer cancel()
		err = action(ctx, command, cluster, arguments)
		if errors.Is(err, devcluster.ErrUnknownTarget) || errors.Is(err, devcluster.ErrInvalidArgument) {
			return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
		}
		return err
	}
}

func (f *devFlags) printProcesses(command *cobra.Command, cluster *devcluster.Cluster, targets []string) error {
	processes, err := cluster.ListProcesses(targets...)
	if err != nil {
		return err
	}
	return f.PrintResult(command, processes, func(t *cmdutil.Table) {
		t.AddRow("NAME", "SITE", "ROLE", "STATE", "PID", "HTTP", "CPU", "RSS")
		for _, process := range processes {
			t.AddRow(process.Name, process.Site, process.Role, process.State, process.PID, process.HTTPAddress,
				fmt.Sprintf("%.1fs", process.CPUSeconds), humanize.IBytes(uint64(process.RSSBytes)))
		}
	})
}

func (f *devFlags) completeTargets(*cobra.Command, []string, string) ([]cobra.Completion, cobra.ShellCompDirective) {
	targets := []cobra.Completion{devcluster.SiteEast, devcluster.SiteWest, devcluster.TargetAll}
	if cluster, err := f.openCluster(); err == nil {
		processes, _ := cluster.ListProcesses() // Completion has no way to report an error.
		for _, process := range processes {
			targets = append(targets, process.Name)
		}
	}
	return targets, cobra.ShellCompDirectiveNoFileComp
}

func newDevListCommand(flags *devFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list [TARGET...]", Short: "List the processes with their state, CPU time and memory",
		RunE: flags.bindAction(func(_ context.Context, command *cobra.Command, cluster *devcluster.Cluster, targets []string) error {
			return flags.printProcesses(command, cluster, targets)
		}),
	}
}

func newDevTargetCommand(flags *devFlags, name, summary string, apply func(*devcluster.Cluster, context.Context, ...string) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " TARGET...", Short: summary, Args: cobra.MinimumNArgs(1), ValidArgsFunction: flags.completeTargets,
		Long: summary + ".\n\nTARGET is the name of a process, the name of a site (its storage nodes and controllers), or all (both sites).",
		RunE: flags.bindAction(func(ctx context.Context, command *cobra.Command, cluster *devcluster.Cluster, targets []string) error {
			if err := apply(cluster, ctx, targets...); err != nil {
				return err
			}
			return flags.printProcesses(command, cluster, targets)
		}),
	}
}

func newDevAddCommand(flags *devFlags) *cobra.Command {
	return &cobra.Command{
		Use: "add SITE...", Short: "Start one new storage node in each SITE and add it to the cluster", Args: cobra.MinimumNArgs(1),
		RunE: flags.bindAction(func(ctx context.Context, command *cobra.Command, cluster *devcluster.Cluster, sites []string) error {
			var names []string
			for _, site := range sites {
				name, err := cluster.AddNode(ctx, site)
				if err != nil {
					return err
				}
				names = append(names, name)
			}
			return flags.printProcesses(command, cluster, names)
		}),
	}
}

func newDevDownCommand(flags *devFlags) *cobra.Command {
	var shouldDelete bool
	command := &cobra.Command{
		Use: "down", Short: "Stop every process; `dev up` with the same --dir starts them again", Args: cobra.NoArgs,
		RunE: flags.bindAction(func(_ context.Context, command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
			err := cluster.Stop()
			if err == nil && shouldDelete {
				err = cluster.DeleteFiles()
			}
			if err != nil {
				return err
			}
			return flags.PrintResult(command, map[string]string{"directory": cluster.GetDirectory()}, func(t *cmdutil.Table) {
				t.AddRow("Stopped the cluster in " + cluster.GetDirectory())
			})
		}),
	}
	command.Flags().BoolVar(&shouldDelete, "delete", false, "also delete the cluster's data, logs and configuration")
	return command
}
