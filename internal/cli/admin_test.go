package cli

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

// disconnectingAdmin loses the response to a switchover.
type disconnectingAdmin struct{ rebalancingAdmin }

func (*disconnectingAdmin) Switchover(context.Context, *twinkvv1.SwitchoverRequest) (*twinkvv1.OperationResponse, error) {
	return nil, status.Error(codes.Unavailable, "EOF")
}

// interruptedAdmin interrupts the command once it has received the switchover.
type interruptedAdmin struct {
	rebalancingAdmin
	cancelCommand context.CancelFunc
}

func (a *interruptedAdmin) Switchover(ctx context.Context, _ *twinkvv1.SwitchoverRequest) (*twinkvv1.OperationResponse, error) {
	a.cancelCommand()
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestInterruptedActionNamesSafeRepetition(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var stderr strings.Builder
	arguments := []string{"dr", "switchover", "--endpoints", serveAdmin(t, &interruptedAdmin{cancelCommand: cancel})}
	assert.Equal(t, exitFailure, RunCommand(ctx, arguments, nil, io.Discard, &stderr))
	assert.Contains(t, stderr.String(), "; the action may still take effect\nRepeat it only with --to=west")
}

// failingAdmin loses the response to its first action, and fails the later ones.
type failingAdmin struct {
	rebalancingAdmin
	isCalled atomic.Bool
}

func (a *failingAdmin) Rejoin(context.Context, *twinkvv1.RejoinRequest) (*twinkvv1.OperationResponse, error) {
	if a.isCalled.Swap(true) {
		return nil, status.Error(codes.Internal, "second attempt")
	}
	return nil, status.Error(codes.Unavailable, "EOF")
}

func (a *failingAdmin) PlaceShards(ctx context.Context, _ *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
	return a.Rejoin(ctx, nil)
}

// refusingAdmin refuses a readmission temporarily, and fails the later ones.
type refusingAdmin struct {
	rebalancingAdmin
	isCalled atomic.Bool
}

func (a *refusingAdmin) PlaceShards(context.Context, *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
	if a.isCalled.Swap(true) {
		return nil, status.Error(codes.FailedPrecondition, "second attempt")
	}
	return nil, controlpb.NewTemporaryRefusal("no offer")
}

func TestTemporaryRefusalHasKnownOutcome(t *testing.T) {
	var stderr strings.Builder
	arguments := []string{"dr", "readmit", "west-1", "--endpoints", serveAdmin(t, &refusingAdmin{})}
	assert.Equal(t, exitFailure, RunCommand(t.Context(), arguments, nil, io.Discard, &stderr))
	assert.Contains(t, stderr.String(), "second attempt")
	assert.NotContains(t, stderr.String(), errUnknownOutcome.Error())
}

func TestFailedRetryKeepsUnknownOutcome(t *testing.T) {
	for _, commandLine := range []string{"dr rejoin --no-wait", "dr readmit west-1"} {
		var stderr strings.Builder
		arguments := strings.Fields(commandLine + " --endpoints " + serveAdmin(t, &failingAdmin{}))
		assert.Equal(t, exitFailure, RunCommand(t.Context(), arguments, nil, io.Discard, &stderr), commandLine)
		assert.Contains(t, stderr.String(), "second attempt; an earlier attempt may still take effect", commandLine)
	}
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

func TestInterruptedFenceDoesNotBlameNodes(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var stderr strings.Builder
	arguments := strings.Fields("dr fence --confirm-primary-fenced test --no-evidence --endpoints " + serveAdmin(t, &rebalancingAdmin{}))
	assert.Equal(t, exitUnreachable, RunCommand(ctx, arguments, nil, io.Discard, &stderr))
	assert.Contains(t, stderr.String(), "The command was interrupted")
}
