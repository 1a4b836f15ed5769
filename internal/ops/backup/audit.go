package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/controller/controlpb"
)

// ErrUnauditedStart ends an operation before its first write.
var ErrUnauditedStart = errors.New("record the start in the audit log")

// runAudited calls run only after the audit log has recorded the start of operation, and then records its end.
// The operation has its outcome without that second event, so a failure to record it is only a warning.
func (f *nodeCaller) runAudited(ctx context.Context, operation string, run func() (Totals, error)) error {
	// The retries outlast the restart of a controller. After ctx has ended, the event still gets one attempt.
	recordEvent := func(detail string) error {
		return f.options.retryAttempts(ctx, func() (bool, error) {
			isRetryable, err := f.RecordEvent(context.WithoutCancel(ctx), detail)
			if isRetryable && f.isAuditOptional {
				return false, nil
			}
			return isRetryable, err
		})
	}
	if err := recordEvent(controlpb.BackupStartPrefix + operation); err != nil {
		return fmt.Errorf("%w: %w", ErrUnauditedStart, err)
	}
	totals, err := run()
	detail := controlpb.BackupSuccessPrefix + fmt.Sprintf("%s: %d keys, %d request IDs", operation, totals.KeyCount, totals.RequestCount)
	if err != nil {
		detail = controlpb.BackupFailurePrefix + operation
	}
	if auditError := recordEvent(detail); auditError != nil && f.options.ReportWarning != nil {
		f.options.ReportWarning(fmt.Errorf("%s, but the audit log lacks that event: %w", detail, auditError))
	}
	return err
}
