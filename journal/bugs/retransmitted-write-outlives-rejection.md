# TCP delivered a rejected write after a promotion

**Found by** a model-run independent test of the journal's limits.

**How it showed.** Packet loss delayed an HTTP debit without a recovery token. Its retry was `not-applied`, and a promotion dropped that rejection. The retransmission then applied the debit.

**Cause.** A forwarder dated a call by its arrival, or by the start of its own pause.

**Fix.** A call is as old as its connection. That is the only sound bound, because TCP delays all later input too, and it replaces the pause detector.
[An earlier version](../design/token.md#what-remains-for-callers-without-a-token) was deleted because it failed the next put on every idle connection. So a forwarder that learns of a recovery now ends the earlier connections:
it sends a GOAWAY frame for gRPC, closes HTTP connections that have been idle for 1 s, and ends the others with their next response.

**What remains.** A load balancer or a library can send an old call on a new connection. So [its rejection is not final](late-call-without-token.md) outside sync.

**Test.** `TestWriteWithoutTokenIsAsOldAsItsHTTPConnection` and `TestRecoveryMovesGRPCCallsToNewConnection`. `TestRecoveryTokenAcrossPromotion` required that no first write on an idle connection fails, which is the bug. It now allows that one refusal.

**Cost.** A write with its own request ID and no token fails once as `unavailable` if it precedes the end of its connection. Every caller reconnects after a recovery.
