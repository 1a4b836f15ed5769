package dial

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestConnectionReturnsConnectionAfterFailedWrite(t *testing.T) {
	local, remote := net.Pipe()
	require.NoError(t, remote.Close())
	conn, err := RequestConnection(local, Preface{}, nil, "")
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.NoError(t, conn.Close())
}
