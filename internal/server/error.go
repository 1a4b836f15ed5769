package server

import (
	"errors"
	"fmt"
	"net/http"

	"google.golang.org/grpc/codes"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
)

// The codes that only HTTP requests can have.
const (
	codeUnknownPath      client.Code = "unknown_path"
	codeMethodNotAllowed client.Code = "method_not_allowed"
	codeRequestTimeout   client.Code = "request_timeout"
)

var errRemoved = newRefusal(client.CodeUnavailable, "the node was removed from the cluster; use another node")

var errNotAdmitted = newRefusal(client.CodeUnavailable, "the node has not been admitted to the cluster yet")

// statusesByCode maps each code to its HTTP and gRPC status.
var statusesByCode = map[client.Code]struct {
	http int
	grpc codes.Code
}{
	client.CodeNotFound:             {http.StatusNotFound, codes.NotFound},
	client.CodeConditionFailed:      {http.StatusPreconditionFailed, codes.FailedPrecondition},
	client.CodeOutOfBounds:          {http.StatusPreconditionFailed, codes.FailedPrecondition},
	client.CodeRecoveryTokenChanged: {http.StatusPreconditionFailed, codes.FailedPrecondition},
	client.CodeClusterChanged:       {http.StatusPreconditionFailed, codes.FailedPrecondition},
	client.CodeOverflow:             {http.StatusConflict, codes.FailedPrecondition},
	client.CodeNotInteger:           {http.StatusConflict, codes.FailedPrecondition},
	client.CodePartlyApplied:        {http.StatusConflict, codes.Aborted},
	client.CodePartlyReverted:       {http.StatusConflict, codes.Aborted},
	client.CodeRequestIDReused:      {http.StatusUnprocessableEntity, codes.AlreadyExists},
	client.CodeInvalid:              {http.StatusBadRequest, codes.InvalidArgument},
	client.CodeLimitExceeded:        {http.StatusRequestEntityTooLarge, codes.InvalidArgument},
	client.CodeOverloaded:           {http.StatusTooManyRequests, codes.ResourceExhausted},
	client.CodeWritesHeld:           {http.StatusServiceUnavailable, codes.Unavailable},
	client.CodeDiskFull:             {http.StatusInsufficientStorage, codes.ResourceExhausted},
	client.CodeSecondaryUnavailable: {http.StatusServiceUnavailable, codes.Unavailable},
	client.CodeSnapshotExpired:      {http.StatusGone, codes.OutOfRange},
	client.CodeChangesLost:          {http.StatusGone, codes.DataLoss},
	client.CodeFeedDisabled:         {http.StatusConflict, codes.FailedPrecondition},
	client.CodeNoMajority:           {http.StatusServiceUnavailable, codes.Unavailable},
	client.CodeUnavailable:          {http.StatusServiceUnavailable, codes.Unavailable},
	client.CodeClosed:               {http.StatusServiceUnavailable, codes.Unavailable},
	client.CodeCanceled:             {http.StatusServiceUnavailable, codes.Canceled},
	client.CodeTimeout:              {http.StatusGatewayTimeout, codes.DeadlineExceeded},
	codeUnknownPath:                 {http.StatusNotFound, codes.Unimplemented},
	codeMethodNotAllowed:            {http.StatusMethodNotAllowed, codes.Unimplemented},
	codeRequestTimeout:              {http.StatusRequestTimeout, codes.DeadlineExceeded},
	client.CodeForbidden:            {http.StatusForbidden, codes.PermissionDenied},
}

// newRefusal returns the error of a request that was not forwarded.
func newRefusal(code client.Code, format string, arguments ...any) *client.Error {
	return &client.Error{Code: code, Outcome: client.OutcomeNotApplied, Message: fmt.Sprintf(format, arguments...)}
}

func newMemoryRefusal(size int64) *client.Error {
	return newRefusal(client.CodeOverloaded, "no buffer memory is free for size=%d", size)
}

// classifyError returns the error of the embedded client as it is. Any other one is a fault of the request.
func classifyError(err error) *client.Error {
	if failure, found := errors.AsType[*client.Error](err); found {
		return failure
	}
	if errors.Is(err, command.ErrLimitExceeded) {
		return newRefusal(client.CodeLimitExceeded, "%v", err)
	}
	return newRefusal(client.CodeInvalid, "%v", err)
}
