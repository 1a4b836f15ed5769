package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/ops/retry"
)

// watchRecoveries calls write, and then fails with backup.ErrRecovered if any shard may have lost a write meanwhile.
func (g *globalFlags) watchRecoveries(command *cobra.Command, retryTimeout time.Duration, write func(*backup.LossWatcher) error) error {
	cluster, err := g.resolveBackupCluster(command)
	if err != nil {
		return err
	}
	return backup.WatchLosses(command.Context(), cluster, retryTimeout, write)
}

// fetchLastEvent returns the last event with isMatch, or nil. With an error, it is that of a stale audit log.
func (g *globalFlags) fetchLastEvent(
	command *cobra.Command, retryTimeout time.Duration, isMatch func(*twinkvv1.AuditEvent) bool,
) (lastEvent *twinkvv1.AuditEvent, err error) {
	err = retry.RunAttempts(command.Context(), retryTimeout, func() (isRetryable bool, err error) {
		history, err := callAdmin(g, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.GetHistoryResponse, error) {
			return admin.GetHistory(ctx, &twinkvv1.GetHistoryRequest{})
		})
		for _, event := range history.GetEvents() {
			if isMatch(event) {
				lastEvent = event
			}
		}
		if history.GetStale() {
			err = errors.New("no controller leader answered")
		}
		return retryTimeout > 0, err
	})
	return lastEvent, err
}
