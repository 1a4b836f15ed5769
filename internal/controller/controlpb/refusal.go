package controlpb

import (
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/invariants"
)

// RefusalReason tells a command why an action changed nothing. It travels as the ErrorInfo of the gRPC status.
type RefusalReason string

const (
	// RefusalTemporary means that the action may succeed when repeated.
	RefusalTemporary RefusalReason = "TEMPORARY"
	// RefusalSwitchoverBlocked means that FindSwitchoverBlocker has found a cause.
	RefusalSwitchoverBlocked RefusalReason = "SWITCHOVER_BLOCKED"
)

func newRefusal(reason RefusalReason, refusal *status.Status) error {
	detailed, err := refusal.WithDetails(&errdetails.ErrorInfo{Domain: "twinkv", Reason: string(reason)})
	if err != nil {
		invariants.Failf("attach reason=%s to a status: %v", reason, err)
	}
	return detailed.Err()
}

// NewTemporaryRefusal returns an error with RefusalTemporary.
func NewTemporaryRefusal(format string, arguments ...any) error {
	return newRefusal(RefusalTemporary, status.Newf(codes.Unavailable, "refused: "+format, arguments...))
}

// NewSwitchoverRefusal returns an error with RefusalSwitchoverBlocked.
func NewSwitchoverRefusal(blocker string) error {
	return newRefusal(RefusalSwitchoverBlocked, status.New(codes.FailedPrecondition, "cannot switch over: "+blocker))
}

// GetRefusalReason returns "" unless err wraps a refusal of this package.
func GetRefusalReason(err error) RefusalReason {
	for _, detail := range status.Convert(err).Details() {
		if info, isInfo := detail.(*errdetails.ErrorInfo); isInfo {
			return RefusalReason(info.Reason)
		}
	}
	return ""
}

// IsTemporaryRefusal distinguishes a result of NewTemporaryRefusal from a lost response.
func IsTemporaryRefusal(err error) bool { return GetRefusalReason(err) == RefusalTemporary }
