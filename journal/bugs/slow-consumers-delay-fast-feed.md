# Slow consumers delayed a fast feed

**Found by** a model-run independent test.

**How it showed.** Beside 14 consumers of 300 KB/s, a feed of a large window took 84 s to over 130 s instead of 7, or failed as `overloaded`.

**Cause.** A slow consumer kept its admission slot, so one feed started every 10 s. Each also kept its part of the window in memory, and only its first changes show that a consumer is slow.

**Fix.** A slow consumer has no slot, and slow consumers together pin at most half of the buffer memory. A further one [suspends its window](../design/memory-budget.md#slow-consumers).

**Test.** `TestSlowConsumersDelayNoFastFeed`, `TestSuspendedWindowDeliversEachChangeOnce`, `TestFeedQueueReportsConsumerSpeed`, `TestPinnedSharesLeaveMemoryAndSlotsToOthers`.
