package dr

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/failover/promotion"
)

func newCoverageCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "coverage",
		Short: "Count the shards of which each site's running nodes hold a replica",
		Long: "Coverage needs no controller and changes nothing. A replica counts even if it lags.\n" +
			"A shard is outdated if it has moved from the running nodes to missing ones.",
		Args: cobra.NoArgs,
	}
	flags := addCoordinatorFlags(command, globals)
	command.RunE = func(command *cobra.Command, _ []string) error {
		coordinator, err := flags.newCoordinator(command)
		if err != nil {
			return err
		}
		coverages, err := promotion.MeasureCoverage(coordinator)
		if err := cmp.Or(err, command.Context().Err()); err != nil { // A canceled call counts as a missing node.
			return explainRecoveryError(err)
		}
		current, _, _ := globals.FetchStatus(command.Context()) // Without a status, no fence is offered.
		return printResultAndSteps(globals, command, coverages, listStepsAfterCoverage(command, current, coverages), func(t *cmdutil.Table) {
			t.AddRow("SITE", "PROMOTION TARGET", "SHARDS WITH A REPLICA", "OUTDATED", "MISSING NODES", "NEEDS EARLIER DISK OF")
			for _, site := range coverages {
				t.AddRow(site.Site, site.IsPromotionTarget, fmt.Sprintf("%d of %d", site.CoveredCount, site.ShardCount), site.OutdatedCount,
					cmdutil.FormatList(site.MissingNodes), cmdutil.FormatList(site.EarlierDiskNodes))
			}
		})
	}
	return command
}
