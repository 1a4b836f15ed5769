# gRPC did not mark a replayed rejection

**Found by** an independent model-run test of the clients.

**How it showed.** A put whose condition had failed was repeated over gRPC with its request ID. Both errors were identical, so the caller could take the first attempt's `current_version` for the present one.

**Cause.** `twinkv.v1.Error` had no field for it, unlike `WriteResponse`, the Go client's `Error` and the HTTP headers.

**Fix.** It has `replayed`.

**Elsewhere.** A gRPC batch and the proxy encode errors with the same function.

**Test.** `TestReplayedGRPCRejectionIsMarked`.

**Cost.** One field, which earlier clients ignore.
