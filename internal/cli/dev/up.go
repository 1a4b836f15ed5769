package dev

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// devUpResult is the output of dev up.
type devUpResult struct {
	Directory             string   `json:"directory"`
	ClientConfig          string   `json:"client_config"`
	Endpoints             []string `json:"endpoints"`
	Dashboard             string   `json:"dashboard"`
	ShardCount            int      `json:"shard_count"`
	RoundTripMilliseconds float64  `json:"round_trip_ms"`
	StartupSeconds        float64  `json:"startup_seconds"`
}

func newDevUpCommand(flags *devFlags) *cobra.Command {
	var options devcluster.Options
	var cacheMebibytes int
	shapeFlags := newDevShapeFlags(&options, &cacheMebibytes)
	command := &cobra.Command{
		Use: "up", Short: "Start a local cluster and wait until every shard accepts writes", Args: cobra.NoArgs,
		Long: "Start a local cluster and wait until every shard accepts writes.\n\n" +
			"Without --detach, the cluster stops when this command ends. Without --dir, its data is temporary.\n" +
			"If --dir holds a stopped cluster, that cluster starts again with its data and its configuration.",
		RunE: func(command *cobra.Command, _ []string) error {
			if err := validateDevShapeFlags(shapeFlags, &options); err != nil {
				return err
			}
			options.Directory = flags.directory
			completeDevShape(&options, cacheMebibytes)
			return runDevUp(command, flags, options, shapeFlags)
		},
	}
	command.Flags().AddFlagSet(shapeFlags)
	command.Flags().BoolVar(&options.Detach, "detach", false, "leave the cluster running and return")
	return command
}

// newDevShapeFlags returns the flags that describe a new cluster.
func newDevShapeFlags(options *devcluster.Options, cacheMebibytes *int) *pflag.FlagSet {
	flags, defaults := pflag.NewFlagSet("shape", pflag.ContinueOnError), topology.MakeDefaultSettings()
	flags.IntVar(&options.NodeCount, "nodes", devcluster.DefaultNodeCount, "storage nodes, split evenly between east and west")
	flags.IntVar(&options.ControllersPerSite, "controllers", devcluster.DefaultControllersPerSite, "controllers in each site")
	flags.IntVar(&options.ShardCount, "shards", config.DefaultShardCount, "number of shards")
	flags.IntVar(&options.ScatterWidth, "scatter-width", config.DefaultScatterWidth, "nodes of its own site that each node shares shards with")
	flags.DurationVar(&options.RoundTrip, "rtt", devcluster.DefaultRoundTrip, "round trip between the sites")
	flags.IntVar(&options.LinkMegabits, "link-mbit", devcluster.DefaultLinkMegabits, "bandwidth between the sites in Mbit/s, each way")
	flags.IntVar(&options.Settings.LinkBudgetPercent, "link-budget-percent", defaults.LinkBudgetPercent, "share of the link that foreground and catch-up traffic may use")
	flags.DurationVar(&options.Settings.MaxWriteStall, "max-write-stall", defaults.MaxWriteStall, "longest duration of a request")
	flags.DurationVar(&options.Settings.AsyncAfter, "async-after", defaults.AsyncAfter, "outage after which the cluster switches to async")
	flags.DurationVar(&options.Settings.RecoverAfter, "recover-after", defaults.RecoverAfter, "stable time before sync-recover starts")
	flags.DurationVar(&options.Settings.RepairAfter, "repair-after", defaults.RepairAfter, "downtime after which a node's replicas are rebuilt elsewhere")
	flags.DurationVar(&options.Settings.HistoryRetention, "history-retention", defaults.HistoryRetention, "how long snapshots stay readable")
	flags.DurationVar(&options.Settings.ClockMargin, "clock-margin", defaults.ClockMargin, "clock error that a promotion verdict tolerates")
	flags.StringVar((*string)(&options.Settings.AsyncPolicy), "async-policy", string(defaults.AsyncPolicy),
		"automatic, or manual to let writes fail until an operator starts async")
	flags.BoolVar(&options.HasArbiter, "arbiter", false, "run an arbiter outside both sites")
	flags.BoolVar(&options.TLS, "tls", false, "create certificates and require mutual TLS on every endpoint")
	flags.IntVar(&options.MaxProcs, "gomaxprocs", 0, "GOMAXPROCS of each storage node (default: cores per node, from 2 to 8)")
	flags.IntVar(cacheMebibytes, "cache-mib", 0, "block cache of each storage node in MiB (default: 2048 divided among the nodes, from 8 to 256)")
	flags.IntVar(&options.ApplyWorkerCount, "apply-workers", 0, "apply workers of each storage node (default: half of --gomaxprocs)")
	flags.StringArrayVar(&options.Environment, "env", nil, "KEY=VALUE for every server process; repeatable")
	return flags
}

// completeDevShape converts the flags whose values differ from those of their fields.
func completeDevShape(options *devcluster.Options, cacheMebibytes int) {
	options.CacheSize = int64(cacheMebibytes) << 20
	if options.RoundTrip == 0 {
		options.RoundTrip = -1
	}
}

func validateDevShapeFlags(flags *pflag.FlagSet, options *devcluster.Options) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		value := flag.Value.String()
		isZero := (value == "0" || value == "0s") && flag.Name != "rtt"
		if flag.Changed && (isZero || strings.HasPrefix(value, "-")) {
			errs = append(errs, fmt.Errorf("--%s=%s: must be positive", flag.Name, value))
		}
	})
	if options.NodeCount > 0 && (options.NodeCount < 4 || options.NodeCount%2 != 0) {
		errs = append(errs, fmt.Errorf("--nodes=%d: must be even and at least 4", options.NodeCount))
	}
	if policy := options.Settings.AsyncPolicy; flags.Changed("async-policy") && !policy.IsValid() {
		errs = append(errs, fmt.Errorf("--async-policy=%q: expected automatic or manual", policy))
	}
	if index := slices.IndexFunc(options.Environment, func(pair string) bool { return !strings.Contains(pair, "=") }); index >= 0 {
		errs = append(errs, fmt.Errorf("--env=%s: expected KEY=VALUE", options.Environment[index]))
	}
	if len(errs) > 0 {
		return cmdutil.AttachExitCode(cmdutil.ExitUsage, errors.Join(errs...))
	}
	return nil
}

func runDevUp(command *cobra.Command, flags *devFlags, options devcluster.Options, shapeFlags *pflag.FlagSet) error {
	ctx, cancel := context.WithTimeout(command.Context(), flags.timeout)
	defer cancel()
	startedAt := time.Now()
	cluster, err := devcluster.Start(ctx, options)
	if errors.Is(err, devcluster.ErrExists) {
		cluster, err = relaunchDevCluster(ctx, flags, options, shapeFlags)
	}
	if _, isInvalid := errors.AsType[*config.Error](err); isInvalid {
		return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	}
	if err != nil {
		return err
	}
	if err := printDevUpResult(ctx, command, flags, cluster, time.Since(startedAt)); err != nil {
		return errors.Join(err, cluster.Stop())
	}
	if options.Detach {
		return nil
	}
	fmt.Fprintln(command.ErrOrStderr(), "Press Ctrl-C to stop the cluster.")
	cluster.WaitUntilStopped(command.Context())
	return cluster.Stop()
}

// relaunchDevCluster starts an existing cluster, unless the flags describe a different one.
func relaunchDevCluster(ctx context.Context, flags *devFlags, options devcluster.Options, shapeFlags *pflag.FlagSet) (*devcluster.Cluster, error) {
	cluster, err := flags.openCluster()
	if err != nil {
		return nil, err
	}
	hasShapeFlag := false
	shapeFlags.VisitAll(func(flag *pflag.Flag) { hasShapeFlag = hasShapeFlag || flag.Changed })
	if hasShapeFlag && !cluster.WasCreatedWith(options) {
		return nil, cmdutil.NewUsageError("--dir=%s holds a cluster that was created with other flags; omit them to start it again, or delete it with `twinkv dev down --delete --dir %[1]s`",
			flags.directory)
	}
	return cluster, cluster.Launch(ctx, options.Detach)
}

func printDevUpResult(ctx context.Context, command *cobra.Command, flags *devFlags, cluster *devcluster.Cluster, startup time.Duration) error {
	roundTrip, err := cluster.MeasureRoundTrip(ctx)
	if err != nil {
		return err
	}
	file, err := cluster.LoadConfig()
	if err != nil {
		return err
	}
	scheme := "http://"
	if file.Security.CertificateDirectory != "" {
		scheme = "https://"
	}
	result := devUpResult{
		Directory: cluster.GetDirectory(), ClientConfig: cluster.GetClientConfigPath(), Endpoints: file.GetEndpoints(),
		Dashboard: scheme + file.Nodes[0].Addresses.HTTP + "/", ShardCount: file.ShardCount,
		RoundTripMilliseconds: float64(roundTrip.Microseconds()) / 1000, StartupSeconds: math.Round(startup.Seconds()*100) / 100,
	}
	return flags.PrintResult(command, result, func(t *cmdutil.Table) {
		t.AddRow(fmt.Sprintf("Cluster %s is ready after %.1f s: %s shards on %d storage nodes.",
			file.Name, result.StartupSeconds, humanize.Comma(int64(file.ShardCount)), len(result.Endpoints)))
		t.AddRow()
		t.AddRow("Measured round trip", fmt.Sprintf("%.2f ms", result.RoundTripMilliseconds))
		t.AddRow("Directory", result.Directory)
		t.AddRow("Endpoints", strings.Join(result.Endpoints[:4], ","))
		t.AddRow("Dashboard", result.Dashboard)
		t.AddRow("Try", "twinkv put greeting hello --config "+result.ClientConfig)
	})
}
