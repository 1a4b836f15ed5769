# The change feed inside the cluster

Downstream systems need every change. With an outbox, two polling consumers caused 10,000 reads/s, and each got about 1,000 duplicates after a promotion.
Neither existing structure can be the feed. The archive keeps only what a member lacks, and rejections, sums and expiry are decided at apply. The history has one value for each key and epoch.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What is stored | One record for each write (kind `f`), which shares its value's address in the log. One hook in `writeKeyWithHeader` covers clients, expiry, `apply` and jobs | Extending the commit records of kind `t`: they expire with the history, hold intents instead of effects, and a promotion drops them. One record for each entry needs a decoder for every command |
| Order of the records | Log order. An undo is one range deletion, and a position is valid at every replica | Order by commit epoch. A window is then one range, but an undo must search for late parts, and an abandoned round can put a commit epoch above that of a later write of the key |
| End of a scan | Each header has the lower of its epoch and the shard's oldest intent. The scan stops at the first that reaches the end of the window | Scanning to the end of the log, which is quadratic for a backlog |
| Sums of shared counters | Each delta stores the counter after it in log order. The consumer subtracts the deltas of later windows that the log wrote earlier | Reading the snapshot: the history lasts an hour and the feed a day |
| Who records | Each replica, by its node's setting. It tracks the epoch from which it has no gap, and refuses earlier windows | A log entry that enables the feed: 20,000 entries for one setting, and idle shards would no longer be free |
| Transport | Stateless pulls on the client's existing stream | A pushed stream needs state for each consumer, flow control and a second connection type |
| Cursor | A snapshot token | Positions of all shards: 100 KB and more at 20,000 shards |
| Promotions | The plan stores, in the settings, the floor that every chosen log holds. Any node can then tell whether an earlier cursor continues | The newest complete snapshot. Above the floor, a promotion can drop an abort and commit that attempt below a delivered cursor. A checksum of all shards in the cursor is exact, but must scan the backlog |
| Retention | It counts from the time at which the floor has passed a record | Counting from the write expires a current consumer at the end of a long outage, when the floor jumps |
| Restore and revert | One record without writes in each changed shard | Listing the writes makes one window as large as the store |

A forced recovery ends every earlier cursor, even with the verdict `no-data-loss`, because its entry does not carry the verdict.

## Checks

`test/sim/feed` runs the production consumer, and compares its copy at each cursor with the snapshot that the replicas serve. Each safety rule above has a mutation.

- In 200 seeds of random promotions, 20,121 cursors were compared and none differed. 28 seeds ended a cursor at the promotion. Each had lost or rolled back at least two secondary nodes, or half of them.
- In about 200 further seeds, one promotion without a single secondary node ended a cursor. The floor had advanced with that node alone while the other was paused.
- The consumer was also attached once to 50 seeds of the random recoveries, with the real `restore`, `revert`, `dr import` and `dr recover`. 10,345 cursors were equal. That combination is no standing test.
- The first version recorded a reapplied addition as a value. But it passes the intents of shared additions, so the consumer found cycles, and sums that included a later window. A test on real processes
  found that in 3 of 5 runs, and the drill in 1 of 100 seeds. Such an addition is now a delta, and the drill sends transfers during `apply`.
- The first run found a consumer that waited forever with an expired cursor: a node without replicas has no catalog, and so never agreed.

## A stalled switchover

The floor describes only the secondary site. During a stalled switchover that site can hold a shard's majority, commit in async and complete the floor alone, and the primary site can then be promoted.
The feed delivered such a write. A default consumer now skips those replicas, as a snapshot read that requires both sites does, and so waits for one in the primary site.
That was not enough: see [the history of a change and of a cursor](feed-history.md).

## Cost

Profiles of 6 nodes with 2,000 shards at 6,000 writes/s, which is the reference load of each node, over 50 s. The machine was heavily loaded, and there was one run of each.

| Build | CPU without the feed | With one consumer | Of which reads | Flushes without and with |
|---|---|---|---|---|
| First version | 31.8 s | 36.3 s | 2.3 s | 1.3 s more |
| One read session for each page, and a reused buffer | 29.1 s | 34.2 s | 1.9 s | 2.1 s and 3.3 s |

The second row omits the collapse of huge pages, which took 5.1 and 2.9 s there. The increase of 14 to 18% misses the target of 10%. About half is recording: a further index record for each write, and a second
copy of its value in the write buffer, which then fills sooner. Two thirds of a read is the seek in each run of the index. On a small cluster, 120,000 changes shared their values with the log, and
disabling the feed freed them within 4 minutes.

## Not done

- A promotion that leaves one shard unavailable ends every cursor, also that of a prefix in other shards.
- A gRPC consumer that stays connected without reading keeps one of the 16 feeds of its server.
- A read seeks in every run, although an old one has no item of a recent window. That cost grows with the retention. The tables could store their highest epoch, as those of the history do.
- The write buffer could share a value between a key and its item.
- The records are not kept while the feed is disabled, so exports still have `merged` transactions. That cost was not measured.
- An image sends each value of the feed again, although the data or the history may have it too. The receiver stores both copies.
- A cursor whose snapshot only the dead nodes of a forced recovery knew fails as expired, not as lost.
- Damage in a replica's history also discards its feed records, if no other replica can repair it.
