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
	isBackupAction := request.Action >= twinkvv1.AuditAction_AUDIT_ACTION_BACKUP_START && request.Action <= twinkvv1.AuditAction_AUDIT_ACTION_SHARD_ACCESS ||
		request.Action == twinkvv1.AuditAction_AUDIT_ACTION_BACKUP_SUCCESS
	if request.Action != twinkvv1.AuditAction_AUDIT_ACTION_UNSPECIFIED && !isBackupAction || len(request.Method) > maxBackupDetailSize {
		return nil, "", status.Errorf(codes.InvalidArgument, "action=%s with method size=%d, expected that of a backup, a rewind, an apply or a shard access with at most %d",
			request.Action, len(request.Method), maxBackupDetailSize)
	}
	return &controlpb.Change{}, prefix + detail, nil
}

// IsAccessCovered reports whether access is a shard access for which events already account. If those are trimmed, the
// log only gains a redundant event.
func IsAccessCovered(events []*twinkvv1.AuditEvent, access *twinkvv1.AuditEvent) bool {
	if access.Action != twinkvv1.AuditAction_AUDIT_ACTION_SHARD_ACCESS {
		return false
	}
	caller := access.Actor[:strings.LastIndexByte(access.Actor, ':')+1] // Each connection has another port.
	runningCount := 0
	for _, event := range events {
		switch age := access.Time.AsTime().Sub(event.Time.AsTime()); {
		case !strings.HasPrefix(event.Actor, caller) || age > maxCommandDuration:
		case event.Action == access.Action && event.Subject == access.Subject && age < accessEventInterval:
			return true
		case event.Action == twinkvv1.AuditAction_AUDIT_ACTION_BACKUP_START, event.Action == twinkvv1.AuditAction_AUDIT_ACTION_REWIND_START:
			runningCount++
		case event.Action == twinkvv1.AuditAction_AUDIT_ACTION_BACKUP_END, event.Action == twinkvv1.AuditAction_AUDIT_ACTION_BACKUP_SUCCESS,
			event.Action == twinkvv1.AuditAction_AUDIT_ACTION_REWIND_END:
			if age < maxAccessReportDelay {
				return true
			}
			runningCount = max(runningCount-1, 0)
		}
	}
	return runningCount > 0
}
