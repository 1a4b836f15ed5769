# A resumed node applied an abandoned write a second time

**Found by** a model-run independent test of the clients.

**Symptom.** A node was paused for 12 minutes. A client sent it a debit over HTTP, gave up after 2 s, and repeated it at another node. The resumed
node forwarded the first request, and the debit applied twice.

**Cause.** The request waited in the accept queue, and its deadline began in the handler. The shard had forgotten its ID by then.

**Fix.** Package `inputage` bounds the age of a request by the time since its connection's previous input.

- Input after more than 3 minutes ends the connection, on all three listeners. For gRPC and HTTP that time starts when the kernel established the
  connection, by `TCP_INFO`.
- A forwarded request's deadline is at most 3 minutes after that input, which covers a pause between the read and the handler.
- A node closes a stream connection shortly before the limit, so the buffered requests of a paused proxy or Go client go nowhere. After a handshake
  the router sends no expired call.

A check for a closed connection would refuse clients that half-close, and miss those whose machine is gone. A deadline in the request would depend on
two wall clocks.

**The same mistake elsewhere.** gRPC, the stream and the proxy had it. Requests in the queue of a paused leader do not: it has lost its term if a
repetition succeeded elsewhere. One case remains: a forwarder whose monotonic clock stops with it, as in some suspended virtual machines, continues
its running calls.

**Tests.** server: `TestRequestThatWaitedInAcceptQueueIsDiscarded`, `TestForwardingEndsAtExpiryOfConnection`. stream:
`TestRequestAfterLongSilenceIsNotExecuted`.

**Cost.** One timer for each forwarded request, and one goroutine for each stream connection. A Go client that has sent a node nothing for 163 s needs
a new handshake. A forwarded request lasts at most 3 minutes, whatever `max_write_stall` is.
