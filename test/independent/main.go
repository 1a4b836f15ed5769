// Command independent checks twinkv's promises from the outside, with no code in common with "twinkv bench"
// or "twinkv chaos". README.md in this directory describes its use.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/test/independent/checker"
	"github.com/puvela/twinkv/test/independent/driver"
	"github.com/puvela/twinkv/test/independent/record"
	"github.com/puvela/twinkv/test/independent/recorder"
)

func main() {
	root := &cobra.Command{Use: "independent", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newRecordCommand(), newPromoteCommand(), newCheckCommand(), newLedgerClientCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func addLoadFlags(command *cobra.Command, options *recorder.Options) {
	command.Flags().IntVar(&options.Rate, "rate", 2000, "actions that start each second")
	command.Flags().IntVar(&options.GroupCount, "groups", 20000, "number of {tag} groups")
	command.Flags().BoolVar(&options.FollowsFeed, "feed", false, "follow the change feed with consumers that are killed and restarted")
}

func newRunCommand() *cobra.Command {
	var options localOptions
	command := &cobra.Command{
		Use: "run DIRECTORY [-- FLAGS OF DEV UP]", Short: "Start a local cluster, record it under faults, and check the record", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.directory, options.clusterFlags, options.faults.Logger = arguments[0], arguments[1:], slog.Default()
			if len(options.faults.Scenarios) > 0 && !command.Flags().Changed("duration") {
				options.faults.Duration = 0
			}
			if err := recordLocalCluster(command.Context(), options); err != nil {
				return err
			}
			return printCheckResult(options.getRecordDirectory(), defaultDeadlineTolerance)
		},
	}
	addLoadFlags(command, &options.load)
	command.Flags().IntVar(&options.transferRate, "transfer-rate", 0, "requests per second of the clients that move money between tags")
	command.Flags().StringVar(&options.faults.BinaryPath, "binary", "bin/twinkv", "the twinkv executable")
	command.Flags().StringVar(&options.earlierBinaryPath, "upgrade-from", "", "executable of an earlier release, which starts the cluster; the first scenario upgrades it node by node")
	command.Flags().BoolVar(&options.faults.ChecksAvailability, "check-availability", true, "limit the mode changes of each scenario, and permit no failed write in a planned operation")
	command.Flags().StringVar(&options.faults.CPUs, "cluster-cpus", "", "CPUs for the servers, such as 1-5, so that they cannot starve the recorder")
	command.Flags().StringVar(&options.faults.LinkCPUs, "link-cpus", "", "CPUs for the link emulator")
	command.Flags().DurationVar(&options.faults.Duration, "duration", 30*time.Minute, "time after which no further scenario starts")
	command.Flags().Uint64Var(&options.faults.Seed, "seed", 1, "seed for the order and the targets of the faults")
	command.Flags().StringSliceVar(&options.faults.Scenarios, "scenarios", nil, fmt.Sprint("run these first, and others only with an explicit --duration: ", driver.ListScenarios()))
	return command
}

func newRecordCommand() *cobra.Command {
	var options recorder.Options
	command := &cobra.Command{
		Use: "record CONFIG RECORD_DIRECTORY", Short: "Record any cluster under load until SIGINT or SIGTERM", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.ConfigPath, options.Directory = arguments[0], arguments[1]
			return recorder.Record(command.Context(), options)
		},
	}
	addLoadFlags(command, &options)
	command.Flags().StringVar(&options.BinaryPath, "binary", "bin/twinkv", "the twinkv executable, which runs the proxy")
	return command
}

func newLedgerClientCommand() *cobra.Command {
	var options recorder.LedgerClientOptions
	command := &cobra.Command{
		Use: recorder.LedgerClientCommand + " CONFIG PREFIX", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.ConfigPath, options.Prefix = arguments[0], arguments[1]
			return recorder.RunLedgerClient(command.Context(), options, os.Stdout)
		},
	}
	command.Flags().StringVar(&options.BinaryPath, "binary", "bin/twinkv", "the twinkv executable, which runs the proxy")
	command.Flags().StringVar(&options.Site, "site", "", "the only site whose nodes get requests")
	command.Flags().IntVar(&options.Rate, "rate", 100, "requests per second")
	return command
}

func newPromoteCommand() *cobra.Command {
	var operator driver.Operator
	var request driver.PromotionRequest
	command := &cobra.Command{
		Use: "promote CONFIG RECORD_DIRECTORY CLUSTER_NAME", Short: "Fence and promote, and add the report to a record", Args: cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			operator.ConfigPath, operator.RecordDirectory, request.ClusterName = arguments[0], arguments[1], arguments[2]
			report, err := operator.PromoteSecondary(command.Context(), request)
			if err == nil {
				fmt.Println(report.Verdict, report.PossiblyMissingStateIDs)
			}
			return err
		},
	}
	command.Flags().StringVar(&operator.BinaryPath, "binary", "bin/twinkv", "the twinkv executable")
	command.Flags().StringVar((*string)(&request.Evidence), "evidence", string(driver.EvidenceNone), "stop-time, state-id or none")
	command.Flags().TimeVar(&request.StoppedAt, "stopped-at", time.Time{}, []string{time.RFC3339Nano}, "time by which the primary site had stopped")
	command.Flags().StringVar(&request.ExpectedVerdict, "expected-verdict", "", "verdict that the checker requires")
	return command
}

const defaultDeadlineTolerance = 500 * time.Millisecond

func newCheckCommand() *cobra.Command {
	var tolerance time.Duration
	command := &cobra.Command{
		Use: "check RECORD_DIRECTORY", Short: "Check a record against the promises", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return printCheckResult(arguments[0], tolerance) },
	}
	command.Flags().DurationVar(&tolerance, "deadline-tolerance", defaultDeadlineTolerance, "scheduling delay that a call may add to max_write_stall")
	return command
}

func printCheckResult(directory string, tolerance time.Duration) error {
	input, err := record.LoadRecord(directory)
	if err != nil {
		return err
	}
	result := checker.CheckRecord(input, checker.Options{DeadlineTolerance: tolerance})
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(result); err != nil || result.Passed {
		return err
	}
	return errors.New("the record violates a promise")
}
