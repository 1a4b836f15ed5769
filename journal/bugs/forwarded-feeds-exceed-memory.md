# Forwarded feeds exceeded the memory budget

**Found by** a model-run independent test.

**How it showed.** 16 consumers of a backlog took a node to 1,330 to 1,701 MiB.

**Cause.** Each feed had several uncharged buffers of 32 MiB. The unfinished last record of each shard was not counted at all, and kept its whole response in memory.

**Fix.** A feed sizes its buffers by its share of the budget, and finishes a large record before it starts others. See [the design](../design/memory-budget.md).

**Test.** `TestLargeTransactionsOfOneWindowStayWithinMemory`, `TestReaderWaitsForMemoryAndThenFailsAsOverloaded`.
