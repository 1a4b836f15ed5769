package security

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/stream"
	"github.com/puvela/twinkv/internal/ops/failoverclient"
)

var fenceInFirstState = []string{"dr", "fence", "--confirm-primary-fenced", "dev", "--highest-acked-state-id=1"}

func (f *privilegeFixture) readClusterID() base.ClusterID {
	endpoints := rpc.Endpoints{Addresses: f.file.GetEndpoints(), TLS: f.loadSource(config.DefaultIdentity)}
	view, err := failoverclient.NewCoordinator(f.Context, endpoints, "test").ProbeCluster()
	require.NoError(f.T, err)
	return view.ClusterID
}

func (f *privilegeFixture) openStream(certificateName, nodeName string) net.Conn {
	connection, err := dial.OpenStream(f.Context, nil, f.file.FindNode(nodeName).Node, f.loadSource(certificateName))
	require.NoError(f.T, err)
	f.T.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestSignedReportOfWriteRoleRefutesEvidence(t *testing.T) {
	f := startPrivilegeFixture(t)
	connected, err := client.Connect(f.Context, client.Options{Endpoints: f.file.GetEndpoints(), GetTLSConfig: f.loadSource("limited")})
	require.NoError(t, err)
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	_, err = connected.Put(f.Context, []byte(ownKey), []byte("async"))
	require.NoError(t, err)
	connected.Close()
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RequireRefusal(1, "a client has told node", fenceInFirstState...)
}

func TestUnsignedReportNeedsCertificateOfEarlierClient(t *testing.T) {
	f := startPrivilegeFixture(t)
	f.RunWithClusterFile("cert", "issue", "earlier", "--role=write", "--unsigned-reports")
	f.RunWithClusterFile("cert", "rotate", "earlier")
	report := command.StateReport{ClusterID: f.readClusterID(), Generation: 1, StateID: 2}

	// The frame is an empty command with the tag of a client of cluster version 5.
	const commandKind, releaseTag, headerSize = 4, 1 << 41, 13
	connection, response := f.openStream("limited", "east-1"), make([]byte, headerSize+1)
	require.NoError(t, stream.ExchangeHello(connection, report.ClusterID))
	_, err := connection.Write(binary.LittleEndian.AppendUint64([]byte{0, 0, 0, 0, commandKind}, releaseTag))
	require.NoError(t, err)
	_, err = io.ReadFull(connection, response)
	require.NoError(t, err)
	require.Equal(t, command.CodeForbidden, command.Code(response[headerSize]))

	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	time.Sleep(4 * time.Second) // A lease would refute the report too.
	_, err = stream.SendStateReport(f.openStream("limited", "west-1"), report)
	require.NoError(t, err)
	f.RunCommand(fenceInFirstState...)
	_, err = stream.SendStateReport(f.openStream("earlier", "west-1"), report)
	require.NoError(t, err)
	f.RequireRefusal(1, "a client has told node", fenceInFirstState...)
}
