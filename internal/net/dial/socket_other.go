//go:build !linux

package dial

import "net"

// NewSocket returns conn, because only Linux permits raw system calls.
func NewSocket(conn *net.TCPConn) (*net.TCPConn, error) { return conn, nil }
