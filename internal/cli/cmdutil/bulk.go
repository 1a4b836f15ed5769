package cmdutil

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/ops/adminclient"
	"github.com/puvela/twinkv/internal/ops/backup"
)

func AddPartialTransactionsFlag(command *cobra.Command, isAllowed *bool) {
	command.Flags().BoolVar(isAllowed, "allow-partial-transactions", false,
		"accept a result that may have some writes of a transaction without the others")
}

func ExplainPartialTransactions(err error) error {
	if errors.Is(err, backup.ErrPartialTransactions) {
		return fmt.Errorf("%w; choose another prefix or time, or accept that with --allow-partial-transactions", err)
	}
	return err
}

// SecondarySnapshotHint follows the failure to take a snapshot.
const SecondarySnapshotHint = "without the primary site, pass the secondary_snapshot of `twinkv status -o json` as --snapshot"

// ResolveBackupCluster returns a Cluster without a Client.
func (g *Globals) ResolveBackupCluster(command *cobra.Command) (backup.Cluster, error) {
	endpoints, err := g.ResolveEndpoints()
	return backup.Cluster{
		PartSize: g.Environment.JobPartSize,
		Dial:     endpoints.Dial, Revocations: revocationAccess{g.MakeAdminClient()},
		FetchShardMap: func(ctx context.Context) (*twinkvv1.ShardMap, error) {
			return g.MakeAdminClient().FetchShardMap(ctx, endpoints)
		},
		RecordEvent: func(ctx context.Context, action twinkvv1.AuditAction, detail string) (isRetryable bool, err error) {
			request := &twinkvv1.RecordBackupEventRequest{Action: action, Detail: detail}
			if paths := command.Flags().Args(); len(paths) > 0 {
				request.Detail += fmt.Sprintf(" (directory %.200q)", paths[len(paths)-1])
			}
			err = g.RecordAuditEvent(ctx, request)
			return GetExitCode(err) == ExitUnreachable, err
		},
	}, err
}

func (g *Globals) RecordAuditEvent(ctx context.Context, request *twinkvv1.RecordBackupEventRequest) error {
	_, err := adminclient.Call(ctx, g.MakeAdminClient(), func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.RecordBackupEvent(ctx, request)
	})
	return err
}

// WatchRecoveries calls write, and then fails with backup.ErrRecovered if any shard may have lost a write meanwhile.
func (g *Globals) WatchRecoveries(command *cobra.Command, retryTimeout time.Duration, write func(*backup.LossWatcher) error) error {
	cluster, err := g.ResolveBackupCluster(command)
	if err != nil {
		return err
	}
	return backup.WatchLosses(command.Context(), cluster, retryTimeout, write)
}

// BulkRetryTimeout is how long a shard may stay unavailable during an export, an import or an apply.
const BulkRetryTimeout = time.Minute
