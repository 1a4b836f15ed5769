package cli

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// disconnectingAdmin loses the response to a switchover.
type disconnectingAdmin struct{ rebalancingAdmin }

func (*disconnectingAdmin) Switchover(context.Context, *twinkvv1.SwitchoverRequest) (*twinkvv1.OperationResponse, error) {
	return nil, status.Error(codes.Unavailable, "EOF")
}

func TestLostResponseNamesSafeRepetition(t *testing.T) {
	address := serveAdmin(t, &disconnectingAdmin{})
	for flags, advice := range map[string]string{"--to=west": "", "": "Repeat it only with --to=west, because it may otherwise switch back\n"} {
		var stderr strings.Builder
		arguments := strings.Fields("dr switchover --endpoints " + address + " " + flags)
		assert.Equal(t, exitUnreachable, RunCommand(t.Context(), arguments, nil, io.Discard, &stderr))
		assert.Equal(t, "twinkv: EOF; the action may still take effect\n"+advice, stderr.String())
	}
}
