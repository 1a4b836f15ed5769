package cli

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// staleThenUnavailableAdmin returns a stale status for the confirmation and the first attempt, and fails the later calls.
type staleThenUnavailableAdmin struct {
	rebalancingAdmin
	callCount atomic.Int64
}

func (a *staleThenUnavailableAdmin) GetStatus(context.Context, *twinkvv1.GetStatusRequest) (*twinkvv1.Status, error) {
	if a.callCount.Add(1) <= 2 {
		return &twinkvv1.Status{ClusterName: "dev", Stale: true}, nil
	}
	return nil, status.Error(codes.Unavailable, "EOF")
}

func TestRevertWaitsDespiteFailedStatusFetch(t *testing.T) {
	var stderr strings.Builder
	admin := &staleThenUnavailableAdmin{}
	arguments := strings.Fields("revert --all-keys --confirm=dev --as-of=2020-01-01T00:00:00Z --retry-timeout=1s --dial-timeout=500ms --endpoints=" +
		serveAdmin(t, admin))
	require.Equal(t, exitUnreachable, RunCommand(t.Context(), arguments, nil, io.Discard, &stderr), stderr.String())
	require.Contains(t, stderr.String(), "still failing after 1s")
}
