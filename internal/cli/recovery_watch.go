package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

var errRecoveredDuringCommand = errors.New("a recovery during this command may have dropped its writes")

// watchRecoveries returns a function that fails with errRecoveredDuringCommand if the audit log has gained a loss event.
func (g *globalFlags) watchRecoveries(ctx context.Context) (checkRecoveries func() error) {
	earlierEvent := g.fetchLastLossEvent(ctx)
	return func() error {
		if event := g.fetchLastLossEvent(ctx); event != nil && !proto.Equal(event, earlierEvent) {
			return fmt.Errorf("%w (%s)", errRecoveredDuringCommand, event.Detail)
		}
		return nil
	}
}

// fetchLastLossEvent returns the last event with controlpb.IsLossEvent. It returns nil if there is none or no controller answers,
// because writes need no controller.
func (g *globalFlags) fetchLastLossEvent(ctx context.Context) *twinkvv1.AuditEvent {
	history, _ := callAdminWithContext(ctx, g, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.GetHistoryResponse, error) {
		return admin.GetHistory(ctx, &twinkvv1.GetHistoryRequest{})
	})
	for _, event := range slices.Backward(history.GetEvents()) {
		if controlpb.IsLossEvent(event) {
			return event
		}
	}
	return nil
}
