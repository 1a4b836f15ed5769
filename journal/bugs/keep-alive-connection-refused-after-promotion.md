# A connection with large requests failed without end after a promotion

**Found by** a model-run independent test of [the refusal of late calls](rejected-write-applied.md).

**Symptom.** One HTTP connection sent puts of 16 KiB with request IDs. After a promotion, all 80 puts of the next 20 s failed as `unavailable`, at a proxy and at a node.

**Cause.** A read that filled its buffer counted as a backlog, which kept the connection's age. The HTTP library reads a large body into a buffer of exactly its size.

**Fix.** A backlog ends once the reads have blocked for 100 ms in total, whatever their sizes. Only the first of those puts now fails.

**The same mistake elsewhere.** gRPC connections use the same code, and `dr recover` uses the same age.

**Tests.** inputage: `TestAgeIsBoundedWhenEveryReadFillsItsBuffer`, `TestBacklogKeepsAgeOfPause`.

**Cost.** One more clock reading for each read from a client. It is not measured.
