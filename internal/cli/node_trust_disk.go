package cli

import (
	"context"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
)

func newTrustDiskCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "trust-disk NODE_OR_SITE", Short: "Let a rebooted storage node vote although the peers that could verify its disk are down",
		Long: "After a reboot, a storage node does not vote in a shard until the other voters confirm that its disk lost no write.\n" +
			"This ends the wait. If the disk was restored from a copy or dropped its write cache, acknowledged writes may be lost.",
		Args: cobra.ExactArgs(1),
	}
	clusterName := command.Flags().String("confirm-disk-current", "", "the cluster's name, to confirm that the disk lost no write (required)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *clusterName == "" {
			return cmdutil.NewUsageError("--confirm-disk-current=CLUSTER_NAME is required")
		}
		return cmdutil.RunOperation(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.TrustDisk(ctx, &twinkvv1.TrustDiskRequest{Name: arguments[0], ClusterName: *clusterName})
		})
	}
	return command
}
