package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/ops/adminclient"
)

const dryRunDetail = "changed nothing; the settings are valid"

// noArbiter is the value of --arbiter-address that removes the arbiter.
const noArbiter = "none"

// feedRetentionFlag is the only duration that may be zero.
const feedRetentionFlag = "feed-retention"

const dropAsyncHistoryFlag = "drop-async-history"

func newSettingsCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{Use: "settings", Short: "Show or change the cluster-wide timeouts, async policy and link budget"}
	command.AddCommand(newSettingsSetCommand(globals), &cobra.Command{
		Use: "show", Short: "Show the settings in force", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			current, _, err := globals.FetchStatus(command.Context())
			if err != nil {
				return err
			}
			warnIfStale(command, current.Stale)
			settings := controlpb.DecodeSettings(current.Settings)
			if longest := time.Duration(current.LongestLeaseMs) * time.Millisecond; longest > settings.AsyncAfter {
				command.PrintErrf("Warning: leases of %s are still in force; `twinkv status` names their holders.\n", longest)
			}
			return globals.PrintResult(command, current.Settings, func(t *cmdutil.Table) {
				t.AddRow("max_write_stall", settings.MaxWriteStall)
				t.AddRow("async_after", settings.AsyncAfter)
				t.AddRow("async_policy", settings.AsyncPolicy)
				t.AddRow("arbiter_address", cmp.Or(settings.ArbiterAddress, noArbiter))
				t.AddRow("arbiter_name", cmp.Or(settings.ArbiterName, topology.ArbiterName))
				t.AddRow("recover_after", settings.RecoverAfter)
				t.AddRow("clock_margin", settings.ClockMargin)
				t.AddRow("repair_after", settings.RepairAfter)
				t.AddRow("history_retention", settings.HistoryRetention)
				t.AddRow("drop_async_history", settings.DropsAsyncHistory)
				t.AddRow("feed_retention", settings.FeedRetention)
				t.AddRow("link_mbit", settings.LinkBitsPerSecond/config.BitsPerMegabit)
				t.AddRow("link_budget_percent", settings.LinkBudgetPercent)
				t.AddRow("revoked_names", cmdutil.FormatList(settings.RevokedNames.List()))
			})
		},
	})
	return command
}

func newSettingsSetCommand(globals *cmdutil.Globals) *cobra.Command {
	var settings topology.Settings
	values := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	values.DurationVar(&settings.MaxWriteStall, "max-write-stall", 0, "longest duration of a request")
	values.DurationVar(&settings.AsyncAfter, "async-after", 0, "duration of the secondary site's leases")
	values.DurationVar(&settings.RecoverAfter, "recover-after", 0, "how long the secondary site must be stable before sync-recover")
	values.DurationVar(&settings.ClockMargin, "clock-margin", 0, "wall clock error that a promotion verdict tolerates")
	values.DurationVar(&settings.RepairAfter, "repair-after", 0, "how long a node is down before its replicas are rebuilt")
	values.StringVar((*string)(&settings.AsyncPolicy), "async-policy", "",
		"automatic, or manual to let writes fail until an operator starts async")
	values.StringVar(&settings.ArbiterAddress, "arbiter-address", "", "HOST:PORT of the arbiter, or "+noArbiter)
	values.StringVar(&settings.ArbiterName, "arbiter-name", "", "name in the arbiter's certificate")
	values.DurationVar(&settings.HistoryRetention, "history-retention", 0, "how long snapshots stay readable")
	values.DurationVar(&settings.FeedRetention, feedRetentionFlag, 0, "how long the change feed keeps a change; 0 disables the feed")
	values.BoolVar(&settings.DropsAsyncHistory, dropAsyncHistoryFlag, false,
		"let a full primary node delete the history that 'dr reconcile' needs for async writes, instead of refusing puts")
	megabits := values.Uint32("link-mbit", 0, "capacity of the link between the sites")
	percent := values.Uint8("link-budget-percent", 0, "share of the link for writes and catch-up together")
	command := &cobra.Command{Use: "set", Short: "Change settings on the running cluster", Args: cobra.NoArgs}
	command.Flags().AddFlagSet(values)
	dryRun := command.Flags().Bool("dry-run", false, "only print what would change")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := validateSettingsFlags(values); err != nil {
			return err
		}
		settings.LinkBitsPerSecond, settings.LinkBudgetPercent = int64(*megabits)*config.BitsPerMegabit, int(*percent)
		update := controlpb.EncodeSettings(settings)
		if settings.ArbiterAddress == noArbiter {
			update.ArbiterAddress = new("")
		}
		if values.Changed(feedRetentionFlag) {
			update.FeedRetentionMs = new(settings.FeedRetention.Milliseconds())
		}
		if values.Changed(dropAsyncHistoryFlag) {
			update.DropAsyncHistory = &settings.DropsAsyncHistory
		}
		current, _, err := globals.FetchStatus(command.Context())
		if err != nil {
			return err
		}
		if settings.DropsAsyncHistory && current.ClusterVersion != 0 { // A controller of version 5 would ignore the field.
			if err := version.CheckFeature("--"+dropAsyncHistoryFlag, version.Version(current.ClusterVersion), version.V6); err != nil {
				return err
			}
		}
		if settings.FeedRetention > 0 && current.ClusterVersion != 0 { // A controller of version 4 would ignore the field.
			if err := version.CheckFeature("the change feed", version.Version(current.ClusterVersion), version.V5); err != nil {
				return err
			}
		}
		if settings.ArbiterName != "" && current.ClusterVersion != 0 { // A controller of version 5 would store the field without a check.
			if err := version.CheckFeature("--arbiter-name", version.Version(current.ClusterVersion), version.V6); err != nil {
				return err
			}
		}
		next := proto.CloneOf(current.Settings)
		proto.Merge(next, update)
		if err := controlpb.ValidateSettings(next); err != nil {
			return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
		}
		if settings.ArbiterName != "" {
			if err := globals.MakeAdminClient().CheckArbiterName(command.Context(), next); errors.Is(err, adminclient.ErrInvalidRequest) {
				return err
			} else if err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "warning: --arbiter-name=%q is not compared with the arbiter's certificate: %v\n", settings.ArbiterName, err)
			}
		}
		for _, change := range controlpb.DescribeSettingsChange(current.Settings, next) {
			fmt.Fprintln(command.ErrOrStderr(), "change:", change)
		}
		if *dryRun {
			return globals.PrintResult(command, &twinkvv1.OperationResponse{Detail: dryRunDetail}, func(t *cmdutil.Table) { t.AddRow(dryRunDetail) })
		}
		return cmdutil.RunOperation(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.UpdateSettings(ctx, &twinkvv1.UpdateSettingsRequest{Settings: update})
		})
	}
	return command
}

// validateSettingsFlags refuses a value that the request would encode as zero, which means no change.
func validateSettingsFlags(values *pflag.FlagSet) (err error) {
	count := 0
	values.VisitAll(func(flag *pflag.Flag) {
		if !flag.Changed {
			return
		}
		count++
		if flag.Value.String() == "" {
			err = cmdutil.NewUsageError("--%s: must not be empty", flag.Name)
		}
		duration, parseErr := time.ParseDuration(flag.Value.String())
		if parseErr == nil && duration < time.Millisecond && (duration != 0 || flag.Name != feedRetentionFlag) {
			err = cmdutil.NewUsageError("--%s=%s: must be positive, and a duration at least 1ms", flag.Name, flag.Value)
		}
	})
	if count == 0 {
		return cmdutil.NewUsageError("at least one setting is required; see --help")
	}
	return err
}

func newMaintenanceCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{Use: "maintenance", Short: "Hold the cluster in async mode during work on the link"}
	command.AddCommand(
		newMaintenanceSwitch(globals, "start", "Switch to async without a write stall, and stay there", true, adminclient.AsyncCondition),
		newMaintenanceSwitch(globals, "end", "Let the cluster return to sync", false, adminclient.SyncCondition))
	return command
}

func newMaintenanceSwitch(globals *cmdutil.Globals, name, summary string, enabled bool, condition adminclient.Condition) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	unlessNoWait := cmdutil.AddWaitFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return cmdutil.RunAndWait(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.SetMaintenance(ctx, &twinkvv1.SetMaintenanceRequest{Enabled: enabled})
		}, unlessNoWait(condition))
	}
	return command
}
