# Stalled gRPC feeds locked out every consumer

**Found by** a model-run independent test.

**How it showed.** A certificate with one prefix opened 16 feeds at each node, and read none.

**Cause.** `Send` had no timeout, and any caller could take all 16 slots, also by reading.

**Fix.** A page that is not taken for 40 s ends the call. A caller replaces a feed of a certificate that has at least two more.

**Test.** `TestOnlyStalledGRPCFeedEnds`, `TestNoCertificateLocksOutOtherFeeds`.
