package dr

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/ops/retry"
)

func newReconcileRemovedCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "removed",
		Short: "Export again the writes that a consistent promotion removed",
		Long: "The shards store those writes until they are applied or their loss is accepted. This command copies them from the\n" +
			"running cluster to a file for 'dr reconcile apply', and changes no data.",
		Args: cobra.NoArgs,
	}
	flags := addCoordinatorFlags(command, globals)
	var exports exportfile.Directory
	cmdutil.AddEncryptFlag(command, &exports.Recipients)
	command.Flags().StringVar(&exports.Path, "export-directory", ".", "directory for the export")
	generation := command.Flags().Uint32("generation", 0, "generation that the promotion started; the default is the current one")
	shardTimeout := command.Flags().Duration("shard-timeout", 30*time.Second, "how long to wait for a shard that makes no progress")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("generation") && *generation < 2 {
			return cmdutil.NewUsageError("--generation=%d: must be at least 2", *generation)
		}
		if *shardTimeout < 0 {
			return cmdutil.NewUsageError("--shard-timeout=%s: must not be negative", *shardTimeout)
		}
		coordinator, err := flags.newCoordinator(command)
		if err != nil {
			return err
		}
		summary, err := promotion.ExportRemovedWrites(coordinator, promotion.RemovedWritesOptions{
			Generation: base.Generation(*generation), CreateExport: exports.CreateRemovalCopy,
			WaitForRetry: retry.MakeWaitFunc(command.Context(), removalRetryInterval, *shardTimeout),
		})

		if err != nil {
			return explainRecoveryError(err)
		}
		recordRemovalExport(globals, command, summary)
		return globals.PrintResult(command, summary, func(t *cmdutil.Table) {
			t.AddRow("Removed by:", fmt.Sprintf("the promotion to generation %d, from %d shards", summary.Generation, summary.ShardCount))
			t.AddRow("Exported:", fmt.Sprintf("%d keys (%d bytes)", summary.KeyCount, summary.ByteCount))
			t.AddRow("Exported to:", summary.ExportPath)
		})
	}
	return command
}
