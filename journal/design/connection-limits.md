# Connections: descriptors and withdrawn certificates

## Descriptors

1,100 idle connections stopped a node whose descriptor limit was 1,024. Each listener had a fixed limit above that, and so had the engine's file cache.
Package `fdlimit` now divides the real limit.

| Option at the limit | Verdict |
|---|---|
| Stop accepting, as `netutil.LimitListener` did | Idle connections exclude every new client |
| Short idle timeouts | They close healthy pooled connections when nothing is scarce, and exclude clients until they fire |
| Always replace the least recently used | A burst of new connections closes those with requests in flight, whose outcome becomes unknown |
| Replace those that never sent a byte, then those silent for 1 s, else wait | Chosen. It costs one clock read for each read from a socket |

With 1,100 idle connections to each of a node's four listeners, it held 615 descriptors, and served new clients within 1.8 s. That wait is for
HTTP connections that had just sent a request. Limiting only the client listeners was not enough: unfinished peer handshakes took the rest.

An HTTP or gRPC request that has waited more than 1 s looks idle too. It is closed only at the limit, and only if no connection has been silent longer.

## Withdrawn certificates

Only the accepting side checked a certificate again. Peer connections carry frames both ways, so a withdrawn node kept receiving values wherever its
peer had dialed. A maximum connection age would end that too, but drops frames in a healthy cluster. Instead one connection type, beneath TLS on both
sides, checks the remote chain every 2 s. It has a timer for each connection, because a Go client supplies only a function, with no place for a shared set.

## Open gRPC streams retained buffer quota

The meter charged every byte that a connection read, released the size of each request, and relied on a clamp to discard the rest whenever no
call was receiving. A streaming call counted as receiving until it ended, so beside an open health watch the headers of other calls accumulated up
to 4.25 MiB a connection. About 60 such connections used all 256 MiB.

| Option | Judgment |
|---|---|
| End the receiving state after the only request | Fixes health watches and shard copies, but not reflection and `verify`, whose clients stream. Kept |
| Also release the decoded size of the headers | HPACK makes that larger than the bytes read, so a client could cancel the charge of its data. Pings still accumulate |
| Charge only DATA payloads, and release each streamed request | Chosen. It needs the meter above TLS, and a scanner of frame headers |

A request that no handler received still stayed charged until the connection's client streams had ended. The library tells no stream ID to a handler, so a call cannot release
its own bytes. Instead the scanner follows both directions, and sums the DATA of the streams that have had no trailers and no reset. That sum, less what running client streams
have delivered, bounds the charge. Refusing in the interceptor instead would have buffered unauthorized requests, and missed unknown methods.

## Eviction and memory accounting

At its connection limit, a node closes a connection that has never sent a byte, if more than a quarter are of that kind. Otherwise it closes the one that has been
silent longest, provided that is at least 1 s. If there is none, the new connection waits.

A batch or a gRPC transaction counts 300 bytes of the memory budget for each operation, condition and write. Requests below 64 KiB are bounded by the number of
connections. A stalled HTTP connection can hold about 100 KiB.
