# With a long `max_write_stall`, one call applied twice

**Found by** a model-run independent test of the clients.

**Symptom.** With `max_write_stall=30m`, the leader died before it answered a debit, and the client was paused for 17 minutes. Its own retry then debited again, and the command exited 0.

**Cause.** The Go client retried for nine tenths of the setting, but a shard remembers a request ID for about 10 minutes.

**Fix.** The router ends every call after 3 minutes.

**The same mistake elsewhere.** Calls through gRPC and HTTP already had that limit.

**Test.** `TestNoCallOutlivesItsRequestID`.

**Cost.** With a setting above 200 s, a call of the Go client ends earlier than before, with an explicit outcome.
