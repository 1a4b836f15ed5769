# The backlog of an outage as runs

## Problem

A catch-up source spent 13.4 ns of CPU for each backlog byte, against a roofline of 0.55 (read, checksum and send). The archive had one index record for each entry. Each entry's data
passed through the write buffer on three primary nodes, and each was read back with its own system call from a log of which two thirds belong to other leaders.

## Options

The log is ordered by time, and a replica needs its entries by shard. Something must transpose them.

| Option | Result |
|---|---|
| Scan log ranges for each pair of nodes, and select by record header | Not built. Its roofline is 1.15 ns with one puller for each source, and grows with each further puller, because each reads the whole log. A record does not say whether its entry was later truncated. One lagging shard would pin the log of all. `dr reconcile`, forced recoveries and third voters read single shards, so they would still need an index |
| One record for a run of entries, whose data stays in the log | Built. Retention is cheap, and needs no space. Reading still takes a system call for each entry, and three times the bytes from the disk |
| The same, but the leader copies its runs from memory, where Raft has them by shard already | Built, and chosen. Reading is sequential at any age and with any number of pullers. It costs a quarter more disk space during an outage |
| Every replica copies | The design before [archive-by-reference.md](archive-by-reference.md). It nearly doubles the space |

Followers and third voters use the second option, which is also the fallback after a leader change. Both are one record format: an engine *list*, with an address and a checksum for each body.
The write buffer holds only a pointer to the entries. So the flush alone still turns bodies into addresses, and the engine's invariants did not change.

The cleaner no longer sorts a backlog after 12 minutes. That copied the whole log of an outage on every primary node, for a reader that needs a third of it.
A bound on the size of a round of slices keeps the fallback within the page cache instead.
