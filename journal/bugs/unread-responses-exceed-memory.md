# Unread gRPC responses had no bound

**Found by** a model-run independent test.

**How it showed.** A monitor certificate that did not read `ListShards` took a node to 2,082 MiB in 22 s.

**Cause.** Only gets, scans and batches were refused when their response did not fit. No stream was charged, and the library rounded each buffer above 32 KiB up to 1 MiB.

**Fix.** Every response is charged. That of a read is refused. That of a call with an effect overdraws the budget, and its connection gets no further call until it has read it. A stream waits for memory. The administrative calls of an operator may overdraw 16 MiB, so that a reader cannot stop a backup. The buffer sizes are a quarter apart.

**Test.** `TestUnreadResponsesOfEveryMethodAreBounded`, `TestResponseBufferIsNearItsSize`, `TestOnlyStalledGRPCFeedEnds`.
