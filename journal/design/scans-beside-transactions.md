# Scans beside transactions

An [ordered scan](ordered-scans.md) beside transfers returned 3,000 to 4,000 keys/s, or [timed out](../bugs/ordered-scan-waits-for-unrelated-intents.md). The target was 100,000 keys/s.
It was not reached in any run below, all of which were on an oversubscribed machine.

## Design

The gains by themselves are counts from tests. Timing each change alone was impossible at that machine's load.

| Change | Gain by itself |
|---|---|
| A shard reads first, and checks only the range that the page covers against the intents that had a vote during the lookup | An intent outside the page causes no wait, and no withheld vote |
| An ordered page without a tag gets a placeholder for each such key, and the client gets those that remain in the merged page | One wait for a page instead of one for each read. Pages of 122,000 keys in the hot tag had 14 to 16 placeholders, which took 40 to 50 ms |
| A read of one shard may have 16,384 items and 2 MiB | 100,000 small keys of one tag take 8 to 13 reads instead of 100 |
| The client separates a shard that supplies most of a response, and reads only the cursor's tag while that fills the page | The other shards are not visited for each response. A page of gRPC or HTTP inside a large tag visits one shard |
| A node is asked for twice its share of a page, and replaces a value above that with a placeholder | 30 nodes send under 3 pages instead of 30 |
| The size of a page follows the duration beyond that of a page of the initial size | With a fixed cost of 5 s, pages reach 128,000 keys instead of staying at 1,000 |
| After half of its timeout a page ends with its complete part. A grown page that times out is empty, and the next one is small | No timeout because of growth. Repeating it within one iteration would have taken two timeouts |
| The CLI prints 1 MiB at a time, with a GC percent of 100 | At most 291 MiB in all runs |

The new request fields need cluster version 6, which the shard map now tells the client.

A page with a tag must be one linearizable read, so it cannot have placeholders. My first version repeated all 2 MiB under a hold. With the pause between large reads, that takes about as long as the hold's timeout of 50 ms, and votes wait meanwhile.
Such a page now ends before the first key with an intent, or is repeated with 1,000 items.

Rejected without building:

- **Holds of the page's range alone.** The record keys of transfers are random, so most reads of 8,000 keys in the hot tag contain an intent, and each would wait for a transaction.
- **Several reads of one shard in flight.** They need split keys. A node runs one large read of a shard at a time, and then pauses for up to 40 ms while it serves writes, which already overlaps the round trip.

## Results

8 nodes with 4,000 shards on 12 cores, beside 5,000 transfers/s under the prefix. It has 200,000 spread keys and 200,000 of the hot tag, with values of 200 bytes. Each scan was stopped after 8 s, which also discards its last page.
Every returned key was checked for order, and against the imported keys. Other work kept the load average of the 32 cores at 100 to 195, and the write p99 at 59 to 130 ms without a scan, so only large differences count.

| Keys/s, three alternating runs | dc4230ee | This change |
|---|---|---|
| CLI `scan` | 18,000, 844, 18,100 | 30,300, 22,900, 29,800 |
| The same while the primary nodes pause for 40% of the time | 124, 0, 124 | 13,000, 13,600, 25,300 |
| In a link outage | 21,800, 15,000, 0 | 29,600, 6,600, 40,100 |
| From the start of its catch-up | 13,700, 19,700, 248 | 28,200, 13,900, 28,200 |
| `scan` of the tag's prefix | 9,700, 3,900, 25,700 | 21,800, 14,400, 17,000 |
| `export` | 17,300, 19,100, 18,600 | 30,300, 11,700, 27,800 |
| Go, at a snapshot (one run) | 19,900 | 18,100 |
| HTTP, gRPC and the proxy, spread keys (one run) | 1,573, 838, 512 | 3,613, 3,940, 3,506 |
| The same inside the tag | 242, 249, 194 | 17,300, 16,900, 16,200 |
| A scan of 1,000 keys, in ms | 94, 90, 75 | 68, 91, 66 |
| Write p99 alone and beside a scan, in ms | 114 and 93, 82 and 180, 95 and 123 | 59 and 119, 130 and 168, 103 and 156 |

At a load average of 70, beside 2,000 transfers/s, one Go scan read 659,000 keys at 71,000 keys/s. Its pages inside the tag had 106,000 to 121,000 keys/s, and those of spread keys 77,000 to 88,000. The client received 1.05 items for each key.

With 20,000 shards on 60 nodes, on the same 12 cores beside 1,000 transfers/s, one run gave 11,400 keys/s, 10,700 with pauses and 26,900 in an outage. The median write took 186 ms.
An earlier attempt with 5,000 transfers/s ended when its first scan, of one key, timed out. I did not find out why; the processors were oversubscribed several times.

With 12 leaders behind a filter that drops their responses beyond 1 MB/s, dc4230ee timed out without a key, both with values of 1 KB and of 1 MB. This change returned 7,934 of 14,000 and 21 of 24 keys in the 60 s that it was given.

## What stands in the way

A leader spends 2.3 us of CPU for each key of a large read, of which 61% is one system call for each value in the log. While it serves writes, a task of large pages is followed by a pause of 7 times its duration, up to 40 ms.
By calculation, that allows 54,000 spread keys/s for each leader, and 135,000 keys/s in one tag. The duration includes the wait for a processor, so a starved node reads at most 256 KiB of spread keys in 40 ms.
A larger share would cost the writes' p99, which these runs are too noisy to judge.

## On 60 machines

With 20,000 shards on 60 machines of four cores, in async at about 200,000 requests/s, `twinkv scan` beside 3,000 transfers/s returned 201,509 keys in 19.2 s: 10,500 keys/s. The keys had 700 tags, and 45% had the first one.
Meanwhile the other requests had a median of 24 ms, a p99 of 140 to 450 ms and maxima of 1.1 to 2.6 s, some failed, and leaders moved. That run recorded no pages.

`TestKnownIssueScanOfManyTagsNeedsTooManyRoundTrips` counts the reads of such a scan at 30 leaders, without faults or intents. Its two first runs had 5 and 6 pages:

| Pages | Keys | Sequential reads of one shard | All reads |
|---|---|---|---|
| The first | 1,000 | 6 | 27,500 |
| Two or three inside the large tag | 98,500 | 15 and 16 | 15 and 16 |
| Two of the other tags | 79,700 and 19,600 | 5 each, with the estimate of their end | 20,800 and 20,300 |

By reading the code, each of the three pages that visit all shards also waits twice for a node's window to grow from 32 to 667, and once for its placeholders, whose gets wait for transactions. That makes about 40 sequential steps.
Outside the large tag, a step waits for the slowest of 30 leaders and their voters, so it takes the p99 of a request rather than its median. 19.2 s are 480 ms for each, and the target leaves 50 ms.
A node that has lost its shards adds further steps, because the client finally reads those 128 at a time. The read pacer is not charged for empty shards, only for tasks of 64 KiB or more.

No single cause dominates, so nothing was changed. Each of these would remove only a part, and none was built or measured:

| Change | Steps saved, by count | Cost |
|---|---|---|
| A node starts with its whole window | 6 | It reads a large value in every shard before the merge has a bound |
| A shard's limit rises to the node's at once, instead of by 8 | 3 to 5 | Shards with many keys return more that the merge drops |
| Responses of 8 MiB inside a tag | 11 | Writes wait behind them on the connection, and the request limit changes |

Together they would about halve the steps. The target needs shards that stream their keys through the whole scan, so that the number of waits does not depend on the pages. That needs state in the nodes, which [the design](ordered-scans.md) avoids.
