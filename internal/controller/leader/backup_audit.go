package leader

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

const maxBackupDetailSize = 4 << 10

// planBackupEvent returns a change that has no effect but its audit event. The prefix keeps the operator's
// text from imitating any other event.
func planBackupEvent(request *twinkvv1.RecordBackupEventRequest) (*controlpb.Change, string, error) {
	detail, prefix := request.Detail, "backup: "
	if request.Reconcile {
		prefix = "reconcile: "
	}
	if len(detail) == 0 || len(detail) > maxBackupDetailSize {
		return nil, "", status.Errorf(codes.InvalidArgument, "detail size=%d, expected from 1 to %d",
			len(detail), maxBackupDetailSize)
	}
	return &controlpb.Change{}, prefix + detail, nil
}
