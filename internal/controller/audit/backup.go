package audit

import (
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

const (
	maxBackupDetailSize = 4 << 10
	// maxCommandDuration is how long the start of a command without an end, such as a killed one, covers its caller's calls.
	maxCommandDuration = 24 * time.Hour
	// maxAccessReportDelay is how long the end of a command covers them, because nodes report a call asynchronously.
	maxAccessReportDelay = time.Minute
	// accessEventInterval is the time between two events of one caller and method.
	accessEventInterval = 10 * time.Minute
)

// PlanBackupEvent returns a change that has no effect but its audit event. The prefix keeps the operator's
// text from imitating any other event.
func PlanBackupEvent(request *twinkvv1.RecordBackupEventRequest) (*controlpb.Change, string, error) {
	detail, prefix := request.Detail, controlpb.BackupEventPrefix
	if request.Reconcile {
		prefix = controlpb.ReconcileEventPrefix
	}
	if len(detail) == 0 || len(detail) > maxBackupDetailSize {
		return nil, "", status.Errorf(codes.InvalidArgument, "detail size=%d, expected from 1 to %d",
			len(detail), maxBackupDetailSize)
	}
	return &controlpb.Change{}, prefix + detail, nil
}

// IsAccessCovered reports whether detail has controlpb.ShardAccessPrefix, and events already account for that call of actor.
func IsAccessCovered(events []*twinkvv1.AuditEvent, now time.Time, actor, detail string) bool {
	if !strings.HasPrefix(detail, controlpb.ShardAccessPrefix) {
		return false
	}
	caller := actor[:strings.LastIndexByte(actor, ':')+1] // Each connection has another port.
	runningCount := 0
	for _, event := range events {
		recorded, isBackupEvent := strings.CutPrefix(event.Detail, controlpb.BackupEventPrefix)
		switch age := now.Sub(event.Time.AsTime()); {
		case !isBackupEvent || !strings.HasPrefix(event.Actor, caller) || age > maxCommandDuration:
		case recorded == detail && age < accessEventInterval:
			return true
		case strings.HasPrefix(recorded, controlpb.BackupStartPrefix):
			runningCount++
		case strings.HasPrefix(recorded, controlpb.BackupSuccessPrefix), strings.HasPrefix(recorded, controlpb.BackupFailurePrefix):
			if age < maxAccessReportDelay {
				return true
			}
			runningCount = max(runningCount-1, 0)
		}
	}
	return runningCount > 0
}
