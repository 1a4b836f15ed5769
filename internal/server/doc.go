// Package server serves a storage node's client listeners: the Go client's stream, gRPC and HTTP. A Proxy
// serves the last two beside an application.
//
// Unary gRPC and HTTP requests go through an embedded Go client, so any node accepts any request, and
// routing and retries exist once. Buffers for large requests and responses share one memory limit, and a
// request that does not fit is refused as overloaded.
//
// # Memory and connections of clients
//
// A node has 256 MiB for requests and responses above 64 KiB in transit, feeds and exports (package membudget), and 128 MiB
// for requests that it forwards. What does not fit is overloaded, or closes a gRPC connection in the middle of a message.
// A value in a JSON response counts at least about five times.
// A batch whose values do not fit still runs, and only its gets fail. The response of any other call with an effect is sent even
// if it does not fit, and its connection then gets no further call until it has read that.
//
// A request must arrive within 10 s. A node closes these connections:
//
//   - that of a Go client, if a write to it blocks for 10 s, or if it is idle for 163 s;
//   - an HTTP connection, if a write to it blocks for 10 s, or if it is idle for 2 minutes;
//   - a gRPC connection, if a write to it blocks for 40 s. It may leave at most 64 MiB unread.
//
// Clients get half of a node's descriptor limit, and at most 32,768 connections. At that limit, a new connection replaces
// an idle one, or waits.
package server
