package controlpb

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const refusalPrefix = "refused: "

// NewTemporaryRefusal returns the error of an action that changed nothing, and may succeed when repeated. Its code is
// Unavailable, on which the commands of every release repeat an action.
func NewTemporaryRefusal(format string, arguments ...any) error {
	return status.Errorf(codes.Unavailable, refusalPrefix+format, arguments...)
}

// IsTemporaryRefusal distinguishes a result of NewTemporaryRefusal from a lost response.
func IsTemporaryRefusal(err error) bool {
	return status.Code(err) == codes.Unavailable && strings.HasPrefix(status.Convert(err).Message(), refusalPrefix)
}
