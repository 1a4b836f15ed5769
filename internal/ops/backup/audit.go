package backup

import (
	"context"
	"errors"
	"fmt"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

// ErrUnauditedStart ends an operation before its first write.
var ErrUnauditedStart = errors.New("record the start in the audit log")

// auditActions are those of the events of an operation: its start, and then one of the others.
type auditActions struct{ start, failure, success twinkvv1.AuditAction }

var (
	backupActions = auditActions{
		twinkvv1.AuditAction_AUDIT_ACTION_BACKUP_START, twinkvv1.AuditAction_AUDIT_ACTION_BACKUP_END, twinkvv1.AuditAction_AUDIT_ACTION_BACKUP_SUCCESS,
	}
	rewindActions = auditActions{
		twinkvv1.AuditAction_AUDIT_ACTION_REWIND_START, twinkvv1.AuditAction_AUDIT_ACTION_REWIND_END, twinkvv1.AuditAction_AUDIT_ACTION_REWIND_END,
	}
)

// runAudited calls run only after the audit log has recorded the start of operation, and then records its end.
// The operation has its outcome without that second event, so a failure to record it is only a warning.
func (f *nodeCaller) runAudited(ctx context.Context, actions auditActions, operation string, run func() (Totals, error)) error {
	// The retries outlast the restart of a controller. After ctx has ended, the event still gets one attempt.
	recordEvent := func(action twinkvv1.AuditAction, detail string) error {
		return f.options.retryAttempts(ctx, func() (bool, error) {
			isRetryable, err := f.RecordEvent(context.WithoutCancel(ctx), action, detail)
			if isRetryable && f.isAuditOptional {
				return false, nil
			}
			return isRetryable, err
		})
	}
	if err := recordEvent(actions.start, controlpb.BackupStartPrefix+operation); err != nil {
		return fmt.Errorf("%w: %w", ErrUnauditedStart, err)
	}
	totals, err := run()
	action, detail := actions.success, controlpb.BackupSuccessPrefix+fmt.Sprintf("%s: %d keys, %d request IDs", operation, totals.KeyCount, totals.RequestCount)
	if err != nil {
		action, detail = actions.failure, controlpb.BackupFailurePrefix+operation
	}
	if auditError := recordEvent(action, detail); auditError != nil && f.options.ReportWarning != nil {
		f.options.ReportWarning(fmt.Errorf("%s, but the audit log lacks that event: %w", detail, auditError))
	}
	return err
}
