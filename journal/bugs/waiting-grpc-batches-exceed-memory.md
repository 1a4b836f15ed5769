# Waiting gRPC batches were charged to no memory budget

**Found by** a model-run independent test of the clients.

**Symptom.** During a link cut, batches of 4 MB that each waited for one put took a node from 500 MiB to about 2 GiB.

**Cause.** A decoded request was charged by its number of elements, and the router charges only the unfinished operations. The keys and values live until the call ends.

**Fix.** A transaction or batch also reserves its encoded size until then. The peak in that case is now 894 MiB.

**The same mistake elsewhere.** HTTP charges a body until its handler returns. A single put is charged by the router for as long as it waits.

**Test.** `TestDecodedRequestStaysChargedUntilItsCallEnds`.

**Cost.** About 60 such batches fit at a time. Further ones are refused as `overloaded`.
