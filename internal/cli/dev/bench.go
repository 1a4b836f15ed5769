package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/history"
	"github.com/puvela/twinkv/internal/dev/transfers"
	"github.com/puvela/twinkv/internal/dev/workload"
)

// The values of bench --verify.
const (
	verifyFull    = "full"
	verifyAnswers = "answers"
	verifyValues  = "values"
)

type benchFlags struct {
	workload.Options
	workloadName    string
	valueSize       int
	compressible    bool
	retainedCount   uint64
	ttl             time.Duration
	connectionCount int
	historyPath     string
	verifyLevel     string
	quiet           bool
	interfaceName   string
	proxyAddresses  []string
	transfers       transferFlags
}

// benchResult is the output of bench.
type benchResult struct {
	Workload        string `json:"workload"`
	Interface       string `json:"interface"`
	ValueSize       int    `json:"value_size"`
	ConnectionCount int    `json:"connection_count"`
	VerifyLevel     string `json:"verify"`
	*workload.Verification
	*workload.Report
	Transfers *transfers.Audit `json:"transfers,omitempty"`
}

func newBenchCommand(globals *cmdutil.Globals) *cobra.Command {
	var bench benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load, measure latency and stalls, and check every answer",
		Long: "Generate open-loop load, measure latency from each operation's scheduled start, and check the history.\n" +
			"The keys start with bench/ and stay in the cluster. An interrupt ends the load early; a second one ends the read-back.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runBench(command, globals, &bench) },
	}
	flags := command.Flags()
	flags.StringVar(&bench.workloadName, "workload", "reference", "TOML file, or one of "+strings.Join(workload.ListBuiltinNames(), ", "))
	flags.IntVar(&bench.Rate, "rate", 2000, "operations per second; 0 finds the peak")
	flags.DurationVar(&bench.Duration, "duration", 10*time.Second, "duration of the load; 0 runs until an interrupt")
	flags.DurationVar(&bench.Warmup, "warmup", 0, "initial part of the duration that throughput, latency and stalls exclude")
	flags.DurationVar(&bench.Timeout, "timeout", 0, "deadline of each operation (default: 90% of the cluster's max_write_stall)")
	flags.IntVar(&bench.Concurrency, "concurrency", workload.DefaultConcurrency, "operations in flight with --rate 0")
	flags.Uint64Var(&bench.PreloadCount, "preload", 0, "number of old records that are created before the run, for the keys 'records'")
	flags.Uint64Var(&bench.retainedCount, "retained-records", 0, "number of 'records' that deletes leave in the store (default: the workload's)")
	flags.DurationVar(&bench.ttl, "ttl", 0, "time to live of the keys 'records' (default: the workload's)")
	flags.IntVar(&bench.connectionCount, "connections", 0, "least total number of connections (default: one per node)")
	flags.StringVar(&bench.interfaceName, "interface", workload.InterfaceGo, "how requests are sent: go, grpc (unary calls) or http")
	flags.StringSliceVar(&bench.proxyAddresses, "proxies", nil, "host:port of proxies for --interface grpc or http (default: the primary site's nodes)")
	flags.IntVar(&bench.valueSize, "value-size", 0, "bytes per value (default: the workload's)")
	flags.BoolVar(&bench.compressible, "compressible", false, "write values that compress to about a quarter (default: the workload's)")
	flags.Uint64Var(&bench.Seed, "seed", 1, "seed of the operation mix and the key choice")
	flags.StringVar(&bench.historyPath, "history", "", "file to save the history in, for 'bench verify'")
	flags.StringVar(&bench.verifyLevel, "verify", verifyFull,
		"full: linearizability and a read-back of every key; answers: no read-back; values: only the bytes that gets return")
	flags.BoolVar(&bench.quiet, "quiet", false, "print no progress")
	bench.transfers.addFlags(command)
	command.AddCommand(newBenchVerifyCommand(globals))
	return command
}

// prepareOptions validates the flags and completes the embedded Options.
func (b *benchFlags) prepareOptions(command *cobra.Command) (err error) {
	if b.Spec, err = workload.LoadSpec(b.workloadName); err != nil {
		return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	}
	if command.Flags().Changed("value-size") {
		b.Spec.ValueSize, b.Spec.MaxValueSize = b.valueSize, 0
	}
	if command.Flags().Changed("compressible") {
		b.Spec.Compressible = b.compressible
	}
	if command.Flags().Changed("retained-records") {
		b.Spec.RetainedRecordCount = b.retainedCount
	}
	if command.Flags().Changed("ttl") {
		b.Spec.TTLMilliseconds = b.ttl.Milliseconds()
	}
	if err := b.transfers.applyFlags(command, b.Spec); err != nil {
		return err
	}
	if b.Spec.OperationsPerShard > 0 && !command.Flags().Changed("duration") {
		b.Duration = 0
	}
	if !slices.Contains([]string{verifyFull, verifyAnswers, verifyValues}, b.verifyLevel) {
		return fmt.Errorf("--verify=%q: must be full, answers or values", b.verifyLevel)
	}
	b.SkipHistory = b.verifyLevel == verifyValues && b.historyPath == ""
	return errors.Join(b.Validate(), workload.ValidateConnectionCount(b.connectionCount),
		workload.ValidateInterface(b.interfaceName, b.proxyAddresses, b.connectionCount))
}

func runBench(command *cobra.Command, globals *cmdutil.Globals, bench *benchFlags) error {
	if err := bench.prepareOptions(command); err != nil {
		return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	}
	pool, err := connectPool(command.Context(), globals, bench.connectionCount)
	if err != nil {
		return err
	}
	defer pool.Close()
	reader := pool.Clients[0]
	if err := pool.SelectInterface(bench.interfaceName, bench.proxyAddresses); err != nil {
		return err
	}
	var historyFile *os.File
	if bench.historyPath != "" {
		if historyFile, err = os.Create(bench.historyPath); err != nil {
			return cmdutil.NewUsageError("--history: %w", err)
		}
		defer historyFile.Close()
	}
	progress := command.ErrOrStderr()
	if bench.quiet {
		progress = io.Discard
	}
	bench.OnInterval = func(interval workload.Interval) { fmt.Fprintln(progress, interval) }
	run, err := workload.Start(command.Context(), pool.Clients, bench.Options)
	if err != nil {
		return err
	}
	if bench.PreloadCount > 0 {
		fmt.Fprintln(progress, "preloaded the old records; the run starts")
	}
	report, recorded := run.Wait()
	var saveError error
	if historyFile != nil {
		saveError = errors.Join(recorded.Write(historyFile), historyFile.Sync())
	}
	result := benchResult{bench.workloadName, bench.interfaceName, bench.Spec.ValueSize, pool.ConnectionCount, bench.verifyLevel, nil, report, nil}
	// The interrupt that ended the load must not end the read-back.
	ctx, stop := signal.NotifyContext(context.WithoutCancel(command.Context()), os.Interrupt, syscall.SIGTERM)
	defer stop()
	verifyError := errors.Join(verifyBench(ctx, &result, reader, recorded, progress), auditTransfers(ctx, &result, run, reader))
	return errors.Join(saveError, verifyError, globals.PrintResult(command, result, func(output *cmdutil.Table) {
		addReportRows(output, report)
		addVerificationRows(output, result.Verification)
		addTransferRows(output, result.Transfers, report.Settlements)
	}))
}

// verifyBench sets result.Verification, and returns an error unless the run was answered correctly.
func verifyBench(ctx context.Context, result *benchResult, reader workload.Client, recorded *history.History, progress io.Writer) error {
	if result.VerifyLevel == verifyValues {
		result.Verification = &workload.Verification{WrongAnswerCount: result.CorruptValueCount}
		if result.CorruptValueCount > 0 {
			return fmt.Errorf("wrong_answer_count=%d: gets returned values that were never written", result.CorruptValueCount)
		}
	} else {
		if result.VerifyLevel == verifyAnswers {
			reader = nil
		}
		result.Verification = workload.Verify(ctx, reader, recorded, workload.VerifyOptions{OnProgress: makeReadBackPrinter(progress)})
		if err := result.GetError(); err != nil {
			return err
		}
	}
	if result.WriteCount+result.ReadCount+result.ConditionFailedCount == 0 {
		return fmt.Errorf("no operation succeeded: error_count=%d", result.ErrorCount)
	}
	return nil
}

func connectPool(ctx context.Context, globals *cmdutil.Globals, connectionCount int) (*workload.Pool, error) {
	endpoints, err := globals.ResolveEndpoints()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, globals.DialTimeout)
	defer cancel()
	pool, err := workload.Connect(ctx, endpoints, connectionCount)
	if err != nil {
		return nil, cmdutil.AttachExitCode(cmdutil.ExitUnreachable, err)
	}
	return pool, nil
}

func makeReadBackPrinter(progress io.Writer) func(readCount, keyCount int) {
	return func(readCount, keyCount int) { fmt.Fprintf(progress, "read back %d of %d keys\n", readCount, keyCount) }
}

func newBenchVerifyCommand(globals *cmdutil.Globals) *cobra.Command {
	var possiblyMissing []uint
	var offline bool
	command := &cobra.Command{
		Use:   "verify HISTORY_FILE",
		Short: "Check a saved history, and list the acknowledged writes that the cluster lacks",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			recorded, err := history.ReadFile(arguments[0])
			if err != nil {
				return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
			}
			var reader workload.Client
			if !offline {
				pool, err := connectPool(command.Context(), globals, 0)
				if err != nil {
					return err
				}
				defer pool.Close()
				reader = pool.Clients[0]
			}
			options := workload.VerifyOptions{OnProgress: makeReadBackPrinter(command.ErrOrStderr())}
			for _, stateID := range possiblyMissing {
				options.PossiblyMissingStateIDs = append(options.PossiblyMissingStateIDs, base.StateID(stateID))
			}
			result := workload.Verify(command.Context(), reader, recorded, options)
			return errors.Join(result.GetError(), globals.PrintResult(command, result, func(output *cmdutil.Table) { addVerificationRows(output, result) }))
		},
	}
	command.Flags().UintSliceVar(&possiblyMissing, "possibly-missing-state-ids", nil, "state IDs whose writes 'dr promote' reported as possibly missing")
	command.Flags().BoolVar(&offline, "offline", false, "check only the recorded answers, without a cluster")
	return command
}
