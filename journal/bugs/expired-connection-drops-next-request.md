# An HTTP connection dropped the request after a long one

**Found by** a model-run independent test of the corrections to the servers and clients. No release had it.

**Symptom.** With `max_write_stall` at 5 minutes, a put ended after 180 s, and the next one on its connection got no response.

**Cause.** The response kept a connection alive that discards input 3 minutes after the previous request.

**Fix.** A forwarded request's response has `Connection: close` if the connection would expire before its idle timeout. The limit of 3 minutes stays,
because it keeps a paused forwarder from applying a write twice; the table of limits names it.

**The same mistake elsewhere.** gRPC's keepalive and the stream's pings renew their connections. A CPU profile of over a minute, followed by a long
pause, can still lose the next request on its connection.

**Tests.** server: `TestResponseClosesConnectionThatExpiresBeforeIdleTimeout`.

**Cost.** A new connection after a request of over 50 s.
