# Unordered scans held 128 pages each

**Found by** a model-run independent test.

**How it showed.** 32 scans with a limit of 1 took a node to 977 MiB, with a budget of 592 MiB.

**Cause.** A scan kept the page of each shard of its window until all had answered.

**Fix.** It drops each page behind those that fill its own, and charges the rest.

**Test.** `TestScanWindowKeepsOnlyNeededPagesInAnyOrder`.
