// Package link emulates the network between the two sites of a local cluster.
//
// The Emulator is a TCP proxy with one port. It routes each connection by its transport preface, and
// applies a delay, one bandwidth cap per direction that all connections share, and the current Faults.
// A cut is silent: bytes are discarded, new connections get no answer, and no process learns that the
// other side has closed. When the cut ends, the connections that lost bytes are closed, so a process
// never sees a stream with a gap.
//
// Busy connections get equal shares of the bandwidth. The measured round trip exceeds the configured one by the wake-up
// time of the processes on the path. On a gray link, the median round trip is unchanged, and about one in five is delayed.
// With a one-way cut, established connections keep delivering the other way.
package link
