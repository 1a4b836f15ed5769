# Feeds after large writes exceeded the documented memory

**Found by** a model-run independent test.

**How it showed.** Sixteen feeds of a large window took a node to between 585 and 701 MiB, of 552.

**Cause.** The collector's headroom bounds the heap only at the start of a collection. It covers neither the allocations during one, nor the free pages that the runtime has not returned.

**Fix.** While the buffer memory is in use, the node also sets the soft memory limit of the runtime. The [runs](../runs/memory-budget-at-larger-sizes.md) have the peaks and the cost.

**Test.** `TestMemoryLimitKeepsFeedsAfterLargeWritesWithinBudget`, `TestMemoryLimitAppliesOnlyWhileBuffersAreUsed`. They check the computed limit, and only the runs show the resident memory.
