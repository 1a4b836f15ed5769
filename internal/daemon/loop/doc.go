// Package loop drives an env.Machine in production, and runs each of its task queues on one goroutine.
//
// The goroutine of Run is the event loop. In each iteration it reads the sockets that have input, delivers the
// inbox, advances the Machine and writes the responses. While it is idle, another goroutine that has an input runs
// an iteration itself, because waking a thread costs more than most inputs do (journal/design/event-loop.md).
//
// # What runs on the loop
//
// Blocking work runs on task queues: one each for the write-ahead log, its segments, flushes, catch-up data, history, large
// commands and scans, four for gets, and two per apply worker.
//
// At moderate load the loop does nearly everything, within these limits:
//
//   - It reads connections as coroutines, with or without TLS (net/poller). Another goroutine takes over after 64 KiB at
//     once, beyond 64 connections, or when the reader must wait for a slow client.
//   - It writes responses of up to 8 KiB each for 64 connections.
//   - It runs apply tasks of up to 16 entries, and 32 gets in a tick, for 300 µs. A task moves to another goroutine from
//     the moment that it would wait for the disk.
//   - It never writes the log, so that a hung disk stops no heartbeat.
//
// A client connection with less than one read for eight writes does not wake the loop. It is read when the next round
// starts, which delays its reads by up to 5 ms and its writes not at all. During a long iteration, a standby goroutine
// serves the sockets, so pings are answered. From 10,000 gets a second, a node with at least four processors polls for 300
// µs before its loop sleeps. That takes up to one processor. From 8,000 reads of such connections a second, each iteration
// passes those reads to one other goroutine, and its responses to another.
package loop
