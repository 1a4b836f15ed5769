// Package transport carries frames between server processes over TCP.
//
// Each lane of each pair of processes has one connection, which either side dials when it first has
// something to send, and which both sides use. SendFrame never blocks and its queues are bounded, so
// a frame may be lost. Frames are never duplicated or altered, and those of one lane arrive in order
// except around a reconnection. A connection that loses packets is replaced as soon as a new one can
// be established, without waiting for TCP's exponential backoff.
//
// # Duplicate processes
//
// Both ends of a peer connection state the address that they listen on. If the dialer's differs from the known one, the
// acceptor dials the known address, and refuses the connection if another process answers there under that node ID.
package transport
