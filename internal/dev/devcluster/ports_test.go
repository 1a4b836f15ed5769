package devcluster

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortAdmitsServerAndNoOtherCluster(t *testing.T) {
	var first, second portReservation
	defer first.releasePorts()
	defer second.releasePorts()
	var firstAddress, secondAddress string
	require.NoError(t, first.assignAddresses(&firstAddress))
	port := int(netip.MustParseAddrPort(firstAddress).Port())
	require.Less(t, port, 32768, "outgoing connections take the ports from 32768 on")

	second.nextPort = port
	require.NoError(t, second.assignAddresses(&secondAddress))
	require.NotEqual(t, firstAddress, secondAddress)
	listener, err := net.Listen("tcp", firstAddress)
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}
