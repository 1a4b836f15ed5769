package cli

import (
	"context"
	"encoding/json"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
)

// statusOnlyAdmin fails every call but GetStatus.
type statusOnlyAdmin struct {
	twinkvv1.UnimplementedAdminServer
}

func (statusOnlyAdmin) GetStatus(context.Context, *twinkvv1.GetStatusRequest) (*twinkvv1.Status, error) {
	return &twinkvv1.Status{Settings: controlpb.EncodeSettings(topology.MakeDefaultSettings())}, nil
}

// serveAdmin returns the address of a node that has only service.
func serveAdmin(t *testing.T, service twinkvv1.AdminServer) string {
	t.Setenv(cmdutil.ConfigVariable, "")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	twinkvv1.RegisterAdminServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestSettingsDryRunChecksConstraints(t *testing.T) {
	var stdout, stderr strings.Builder
	arguments := strings.Fields("settings set --async-after 3s --dry-run -o json --endpoints " + serveAdmin(t, statusOnlyAdmin{}))
	require.Equal(t, cmdutil.ExitSuccess, RunCommand(t.Context(), arguments, nil, &stdout, &stderr), stderr.String())
	require.True(t, json.Valid([]byte(stdout.String())), "stdout=%q", stdout.String())
	require.Contains(t, stdout.String(), `"changed": false`)

	require.Equal(t, cmdutil.ExitUsage, RunCommand(t.Context(), append(arguments, "--max-write-stall=2s"), nil, &stdout, &stderr))
	require.Contains(t, stderr.String(), "async_after_ms=3000")
}
