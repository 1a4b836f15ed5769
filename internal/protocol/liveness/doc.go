// Package liveness detects failed, slow and restarted peers. It performs no I/O and reads no clock.
//
// Storage nodes and controllers share Contact, a timeout on the last message of a peer, and SchedulingMonitor, which
// keeps a paused or starved process from suspecting its peers.
//
// Storage nodes add the Detector:
//
//	heartbeat.go  the message, and the handshake that proves that packets flow in both directions
//	peer.go       what the heartbeats of one peer have said
//	detector.go   turns that into a membership.Health
//	slowness.go   whether this node is itself much slower than the others of its site
package liveness
