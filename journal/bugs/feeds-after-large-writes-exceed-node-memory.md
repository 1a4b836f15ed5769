# Feeds after large writes exceeded the documented memory

**Found by** a model-run independent test.

**How it showed.** Sixteen feeds of a large window took a node to between 585 and 701 MiB, of 552.

**Cause.** The collector's headroom bounds the heap only at the start of a collection. It covers neither the allocations during one, nor the free pages that the runtime has not returned.

**Fix.** None. An attempt set the soft memory limit of the runtime while the buffer memory was in use, and lowered the peak to [between 500 and 545 MiB](../runs/memory-budget-at-larger-sizes.md). It was reverted.
A model-run independent test ran a node with 78,000 replicas, a cache of 32 MiB, one idle feed and 2,000 writes/s. Its live heap of 395 MB was just below the size at which the limit ended.
In 20 s it had 21 collections and 14.3 s of CPU time, against 9 and 10.9 s without the limit, and no lower peak (636 and 617 MiB). A second run with the limit had 18 and 12.9 s. With 64,000 replicas there was no difference.
A limit with a term for replicas had already raised the peak of another run. The tests of the attempt checked only the computed limit.

**Test.** `TestKnownIssueFeedsAfterLargeWritesExceedNodeMemory`.
