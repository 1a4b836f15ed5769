# The cost of async on a busy node

## Problem

[Isolation](isolation.md) ended with a primary node that used 0.92 of its core in async, before a catch-up had started.
A profile of one-core nodes at half of their peak showed more log syncs than in sync, collapses of huge pages, and bursts of flushes and merges.
