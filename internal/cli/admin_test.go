package cli

import (
	"context"
	"encoding/json"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/ops/adminclient"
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
	assert.Equal(t, cmdutil.ExitFailure, RunCommand(ctx, arguments, nil, io.Discard, &stderr))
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
	assert.Equal(t, cmdutil.ExitFailure, RunCommand(t.Context(), arguments, nil, io.Discard, &stderr))
	assert.Contains(t, stderr.String(), "second attempt")
	assert.NotContains(t, stderr.String(), adminclient.ErrUnknownOutcome.Error())
}

func TestFailedRetryKeepsUnknownOutcome(t *testing.T) {
	for _, commandLine := range []string{"dr rejoin --no-wait", "dr readmit west-1"} {
		var stderr strings.Builder
		arguments := strings.Fields(commandLine + " --endpoints " + serveAdmin(t, &failingAdmin{}))
		assert.Equal(t, cmdutil.ExitFailure, RunCommand(t.Context(), arguments, nil, io.Discard, &stderr), commandLine)
		assert.Contains(t, stderr.String(), "second attempt; an earlier attempt may still take effect", commandLine)
	}
}

func TestLostResponseNamesSafeRepetition(t *testing.T) {
	address := serveAdmin(t, &disconnectingAdmin{})
	for flags, advice := range map[string]string{"--to=west": "", "": "Repeat it only with --to=west, because it may otherwise switch back\n"} {
		var stderr strings.Builder
		arguments := strings.Fields("dr switchover --endpoints " + address + " " + flags)
		assert.Equal(t, cmdutil.ExitUnreachable, RunCommand(t.Context(), arguments, nil, io.Discard, &stderr))
		assert.Equal(t, "twinkv: EOF; the action may still take effect\n"+advice, stderr.String())
	}
}

func TestInterruptedFenceDoesNotBlameNodes(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var stderr strings.Builder
	arguments := strings.Fields("dr fence --confirm-primary-fenced test --no-evidence --endpoints " + serveAdmin(t, &rebalancingAdmin{}))
	assert.Equal(t, cmdutil.ExitUnreachable, RunCommand(ctx, arguments, nil, io.Discard, &stderr))
	assert.Contains(t, stderr.String(), "The command was interrupted")
}

// rebalancingAdmin refuses a switchover until it has given remainingCount statuses.
type rebalancingAdmin struct {
	twinkvv1.UnimplementedAdminServer
	remainingCount atomic.Int64
	isSwitched     atomic.Bool
}

func (a *rebalancingAdmin) GetStatus(context.Context, *twinkvv1.GetStatusRequest) (*twinkvv1.Status, error) {
	current := &twinkvv1.Status{Mode: "sync", PrimarySite: "east", SecondarySite: "west", CatchUp: &twinkvv1.CatchUpStatus{}}
	for name := range strings.FieldsSeq("east-1 east-2 east-3 west-1 west-2 west-3") {
		current.Nodes = append(current.Nodes,
			&twinkvv1.NodeStatus{Name: name, Site: name[:4], Role: controlpb.RoleStorage, State: "active", Health: controlpb.HealthUp})
	}
	if a.remainingCount.Add(-1) > 0 {
		current.Operation = "rebalancing"
	}
	if a.isSwitched.Load() {
		current.PrimarySite, current.SecondarySite = "west", "east"
	}
	return current, nil
}

func (a *rebalancingAdmin) Switchover(context.Context, *twinkvv1.SwitchoverRequest) (*twinkvv1.OperationResponse, error) {
	if a.remainingCount.Load() > 0 {
		return nil, controlpb.NewSwitchoverRefusal("replicas are moving: rebalancing")
	}
	return &twinkvv1.OperationResponse{Changed: !a.isSwitched.Swap(true)}, nil
}

func TestSwitchoverWaitsForRebalancing(t *testing.T) {
	admin := &rebalancingAdmin{}
	admin.remainingCount.Store(6)
	arguments := strings.Fields("dr switchover --to west -o json --endpoints " + serveAdmin(t, admin))
	var stdout, stderr strings.Builder
	require.Equal(t, cmdutil.ExitFailure, RunCommand(t.Context(), append(arguments, "--no-wait"), nil, &stdout, &stderr))
	require.Contains(t, stderr.String(), "replicas are moving")

	require.Equal(t, cmdutil.ExitSuccess, RunCommand(t.Context(), arguments, nil, &stdout, &stderr), stderr.String())
	require.True(t, admin.isSwitched.Load())
	require.True(t, json.Valid([]byte(stdout.String())), "stdout=%q", stdout.String())
}
