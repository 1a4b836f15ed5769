package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/ops/retry"
)

var errRecoveredDuringCommand = errors.New("a recovery during this command may have dropped its writes")

// watchRecoveries calls write, and then fails with errRecoveredDuringCommand if the audit log has gained a loss event.
// Writes need no controller, so it only warns if no controller leader answers within retryTimeout.
func (g *globalFlags) watchRecoveries(command *cobra.Command, retryTimeout time.Duration, write func() error) error {
	earlierEvent, earlierError := g.fetchLastEvent(command, retryTimeout, controlpb.IsLossEvent)
	writeError := write()
	if writeError != nil {
		retryTimeout = 0 // The command fails in any case.
	}
	event, err := g.fetchLastEvent(command, retryTimeout, controlpb.IsLossEvent)
	switch isNew := event != nil && !proto.Equal(event, earlierEvent); {
	case isNew && earlierError != nil:
		return errors.Join(writeError, fmt.Errorf("%w, unless its time=%s precedes the command, which found no controller leader at its start (%s)",
			errRecoveredDuringCommand, event.Time.AsTime().Format(time.RFC3339), event.Detail))
	case isNew:
		return errors.Join(writeError, fmt.Errorf("%w (%s)", errRecoveredDuringCommand, event.Detail))
	case err != nil && writeError == nil:
		command.PrintErrln("Warning: check `twinkv history` for a forced recovery or a salvage during this command:", escapeControls(err.Error()))
	}
	return writeError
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
