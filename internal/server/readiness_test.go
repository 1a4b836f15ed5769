package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/server/servertest"
)

func TestNodeThatReachesNoShardIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t)
	status, body := readResponse(t, sendRaw(t, cluster.Nodes[3], "GET /readyz", ""))
	require.Equal(t, http.StatusOK, status, body)
	cluster.Nodes[0].Proxy.Silent.Store(true)
	readFailure(t, sendRaw(t, cluster.Nodes[3], "GET /readyz", ""), http.StatusServiceUnavailable)
}
