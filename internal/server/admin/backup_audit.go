package admin

import (
	"context"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// RecordBackupEvent implements the RPC.
func (s *Service) RecordBackupEvent(ctx context.Context, request *twinkvv1.RecordBackupEventRequest) (*twinkvv1.OperationResponse, error) {
	return forwardRequest[*twinkvv1.OperationResponse](ctx, s, request)
}
