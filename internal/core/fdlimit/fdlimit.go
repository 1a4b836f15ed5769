// Package fdlimit divides the process's limit on file descriptors, so that no use can exhaust those of another.
//
// Six sixteenths of the limit belong to no quota. They serve established peer connections, outgoing connections, the
// write-ahead log and the storage engine, which keeps all its other files open.
package fdlimit

import (
	"fmt"
	"syscall"
)

// The quotas stop growing where memory, not descriptors, is the scarce resource.
const (
	maxClientConnectionCount = 32768
	maxPeerHandshakeCount    = 1024
	maxLogSegmentCount       = 1024
)

// Quotas are numbers of descriptors.
type Quotas struct {
	// ClientConnectionCount covers the stream, gRPC and HTTP listeners together.
	ClientConnectionCount int
	// PeerHandshakeCount covers the connections to the peer listener that have not finished their handshake.
	PeerHandshakeCount int
	// LogSegmentCount covers the log segments that the storage engine retains for their values.
	LogSegmentCount int
}

// GetQuotas divides RLIMIT_NOFILE, whose soft limit the Go runtime has raised to the hard limit.
func GetQuotas() Quotas {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		panic(fmt.Sprintf("getrlimit with valid arguments: %v", err))
	}
	return Quotas{
		ClientConnectionCount: int(min(limit.Cur/2, maxClientConnectionCount)),
		PeerHandshakeCount:    int(min(limit.Cur/16, maxPeerHandshakeCount)),
		LogSegmentCount:       int(min(limit.Cur/16, maxLogSegmentCount)),
	}
}
