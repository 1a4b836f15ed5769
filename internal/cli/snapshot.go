package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

func init() { registerCommand(newSnapshotCommand) }

func newSnapshotCommand(globals *globalFlags) *cobra.Command {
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
			return globals.printResult(command, document, func(rows *table) {
				rows.addRow("SNAPSHOT", "TIME")
				rows.addRow(document.Snapshot, document.Time)
			})
		})
	}
	group := &cobra.Command{Use: "snapshot", Short: "Take consistent snapshots of all shards"}
	group.AddCommand(command)
	return group
}

func describeSecondarySnapshot(current *twinkvv1.Status) string {
	if current.SecondarySnapshotAgeMs == nil {
		return "unknown"
	}
	age := time.Duration(*current.SecondarySnapshotAgeMs) * time.Millisecond
	return fmt.Sprintf("%s old, %s", age.Round(100*time.Millisecond), current.SecondarySnapshot)
}
