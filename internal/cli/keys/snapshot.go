package keys

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

func newSnapshotCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Take a snapshot of all shards, and print its token",
		Long: "Take a snapshot of all shards. It has every write that was acknowledged before the command started. " +
			"Pass its token to get or scan with --snapshot, within the cluster's history_retention.",
		Args: cobra.NoArgs,
	}
	session := newClientSession(globals, command)
	command.RunE = func(*cobra.Command, []string) error {
		return session.runWithClient(func(ctx context.Context, connected *client.Client) error {
			snapshot, err := connected.CreateSnapshot(ctx)
			if err != nil {
				return err
			}
			document := jsonapi.MakeSnapshot(snapshot)
			return globals.PrintResult(command, document, func(rows *cmdutil.Table) {
				rows.AddRow("SNAPSHOT", "TIME")
				rows.AddRow(document.Snapshot, document.Time)
			})
		})
	}
	group := &cobra.Command{Use: "snapshot", Short: "Take consistent snapshots of all shards"}
	group.AddCommand(command)
	return group
}
