package dev

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/dev/chaos"
	"github.com/puvela/twinkv/internal/dev/workload"
)

type chaosFlags struct {
	chaos.Options
	workloadName        string
	backlogWorkloadName string
	directory           string
	cacheMebibytes      int
	ignoreTargets       bool
	quiet               bool
}

func newChaosCommand(globals *cmdutil.Globals) *cobra.Command {
	var options chaosFlags
	shapeFlags := newDevShapeFlags(&options.Cluster, &options.cacheMebibytes)
	command := &cobra.Command{
		Use:   "chaos [SCENARIO...]",
		Short: "Inject faults into a new local cluster under load, and check every promise",
		Long: "Run each scenario against a new local cluster under load, and check its required result and the recorded history.\n" +
			"The default is a random schedule, which --seed determines. 'twinkv chaos list' shows the others.",
		Args: cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, names []string) error {
			if err := validateDevShapeFlags(shapeFlags, &options.Cluster); err != nil {
				return err
			}
			if command.Flags().Changed("rate") {
				options.CatchUp.WriteRate = options.Rate
			}
			scenarios, err := options.prepareScenarios(names)
			if err != nil {
				return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
			}
			return runChaos(command, globals, &options, scenarios)
		},
	}
	flags := command.Flags()
	flags.AddFlagSet(shapeFlags)
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the fault schedule, the choice of nodes and the load")
	flags.DurationVar(&options.Duration, "duration", 0, "duration of the fault, or of the series of faults (default: the scenario's)")
	flags.IntVar(&options.Rate, "rate", 2000, "operations per second")
	flags.StringVar(&options.workloadName, "workload", "mixed", "TOML file or built-in name, as for bench")
	flags.IntVar(&options.ConnectionCount, "connections", 0, "least total number of client connections (default: one per node)")
	flags.BoolVar(&options.PacketDrops, "packet-drops", false, "cut the link by dropping packets with nftables; needs root")
	flags.StringVar(&options.directory, "dir", "", "directory for each scenario's logs (default: a temporary one, kept only after a failure)")
	flags.BoolVar(&options.KeepData, "keep-data", false, "keep the data directories with the logs")
	flags.BoolVar(&options.ignoreTargets, "ignore-targets", false, "succeed even if a performance target is missed")
	flags.BoolVar(&options.quiet, "quiet", false, "print no progress")
	options.addCatchUpFlags(flags)
	command.AddCommand(&cobra.Command{
		Use: "list", Short: "List the scenarios", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return globals.PrintResult(command, chaos.Scenarios, fillScenarioTable)
		},
	})
	return command
}

func (f *chaosFlags) addCatchUpFlags(flags *pflag.FlagSet) {
	flags.IntVar(&f.CatchUp.Scale, "scale", 100, "catch-up: divisor of the 10 Gbit/s link and, without --rate, of 60,000 writes/s")
	flags.UintVar(&f.CatchUp.WireMegabits, "wire-mbit", 0, "catch-up: bandwidth of the emulated link (default: scaled like the budget)")
	flags.UintVar(&f.CatchUp.BacklogMegabytes, "backlog-mb", 150, "catch-up: size of the values written during the outage")
	flags.UintVar(&f.CatchUp.ExistingMegabytes, "existing-mb", 0, "catch-up, rejoin, repair: size of the values written before the fault")
	flags.StringVar(&f.backlogWorkloadName, "backlog-workload", "unique-records", "catch-up: workload that writes the backlog")
	flags.Int64Var(&f.Cluster.MaxArchiveSize, "max-archive-bytes", 0, "max_archive_size of each storage node (default: that of a cluster file)")
}

// prepareScenarios validates the flags and the scenario names, and completes the embedded Options.
func (f *chaosFlags) prepareScenarios(names []string) (scenarios []*chaos.Scenario, err error) {
	if f.Spec, err = workload.LoadSpec(f.workloadName); err != nil {
		return nil, err
	}
	if f.CatchUp.BacklogSpec, err = workload.LoadSpec(f.backlogWorkloadName); err != nil {
		return nil, err
	}
	if f.CatchUp.Scale < 1 || f.CatchUp.Scale > chaos.MaxScale {
		return nil, fmt.Errorf("--scale=%d must be from 1 to %d", f.CatchUp.Scale, chaos.MaxScale)
	}
	if f.Rate < 1 || f.Rate > workload.MaxRate || f.Duration < 0 {
		return nil, fmt.Errorf("--rate=%d must be from 1 to %d, and --duration=%s must not be negative", f.Rate, workload.MaxRate, f.Duration)
	}
	completeDevShape(&f.Cluster, f.cacheMebibytes)
	if len(names) == 0 {
		names = []string{"random"}
	}
	for _, name := range names {
		scenario := chaos.FindScenario(name)
		if scenario == nil {
			return nil, fmt.Errorf("unknown scenario %q; 'twinkv chaos list' shows the names", name)
		}
		scenarios, err = append(scenarios, scenario), errors.Join(err, scenario.CheckPrerequisites(&f.Options))
	}
	return scenarios, errors.Join(err, workload.ValidateConnectionCount(f.ConnectionCount))
}

// runChaos prints the result of each scenario as it ends.
func runChaos(command *cobra.Command, globals *cmdutil.Globals, flags *chaosFlags, scenarios []*chaos.Scenario) (err error) {
	if !flags.quiet {
		flags.Progress = command.ErrOrStderr()
	}
	for _, scenario := range scenarios {
		options := flags.Options
		options.Cluster.Directory = filepath.Join(flags.directory, scenario.Name)
		if flags.directory == "" {
			var createErr error
			if options.Cluster.Directory, createErr = os.MkdirTemp("", "twinkv-chaos-"); createErr != nil {
				return errors.Join(err, createErr)
			}
		}
		result := chaos.RunScenario(command.Context(), scenario, options)
		err = errors.Join(err, globals.PrintResult(command, result, func(output *cmdutil.Table) { addChaosRows(output, result) }))
		if failures := result.ListFailures(!flags.ignoreTargets); len(failures) > 0 {
			err = errors.Join(err, fmt.Errorf("scenario %s, seed %d: check %q failed: %s; the logs are in %s",
				scenario.Name, result.Seed, failures[0].Name, failures[0].Detail, result.Directory))
		} else if flags.directory == "" && !flags.KeepData {
			err = errors.Join(err, os.RemoveAll(result.Directory))
		}
		if command.Context().Err() != nil {
			break
		}
	}
	return err
}

func fillScenarioTable(output *cmdutil.Table) {
	output.AddRow("SCENARIO", "DURATION", "ROOT", "SUMMARY")
	for _, scenario := range chaos.Scenarios {
		duration, root := "-", "-"
		if scenario.Duration > 0 {
			duration = scenario.Duration.String()
		}
		if scenario.NeedsRoot {
			root = "yes"
		}
		output.AddRow(scenario.Name, duration, root, scenario.Summary)
	}
}

func addChaosRows(output *cmdutil.Table, result *chaos.Result) {
	output.AddRow("Scenario", fmt.Sprintf("%s, seed %d, %d nodes, %d shards", result.Scenario, result.Seed, result.NodeCount, result.ShardCount))
	for _, load := range result.Loads {
		output.AddRow("Load", fmt.Sprintf("%.0f writes/s, p99 %s, longest stall %s, %.1f%% in sync, %d errors",
			load.WritesPerSecond, load.WriteP99, load.MaxStall, 100*load.SyncFraction, load.ErrorCount))
	}
	for _, figure := range slices.Sorted(maps.Keys(result.Figures)) {
		output.AddRow(figure, result.Figures[figure])
	}
	output.AddRow()
	for _, check := range result.Checks {
		verdict := "ok"
		if !check.Passed && check.IsTarget {
			verdict = "MISSED"
		} else if !check.Passed {
			verdict = "FAILED"
		}
		output.AddRow(verdict, check.Name, check.Detail)
	}
	output.AddRow()
}
