# Each write crosses the link once

## Problem

A leader sent every entry to the secondary voter and to its learner. At 500,000 writes/s that is 6.4 of the link's 10 Gbit/s, and after a drop the second copy competes with the one that commits wait for.

## Options

Only the last was built.

| Option | Judgment |
|---|---|
| The learner pulls committed entries from the voter, as in a catch-up | It would never be current, so a swap would wait for a pull |
| The voter tracks the learner's progress and replicates from its own log | A second leader-like state machine, and its progress is lost exactly when the swap needs it |
| The voter forwards the leader's message, and the learner answers the leader | Chosen. The leader's view and every safety argument stay as they were, because a relay can only lose or delay a message |

In the steady state the request costs no byte: it is the unused `Context` of the voter's append. If the two need different entries, the leader names them by their last index and term, and the voter takes them from its log.
A forwarded commit index is valid only for a log that is known to match, so that message names the learner.

Six nodes with 2,000 shards took 100,000 `unique-records` writes at 20,000 a second, once for each size. The bytes are those of the frames of shard messages, for each write.

| Value | Version 4: to the secondary site, back | With the relay |
|---|---|---|
| 256 bytes | 724, 44 | 369, 42 |
| 700 bytes | 1,610, 43 | 813, 42 |

## Keeping the swap as fast

The learner lacks what the dead voter had not forwarded, and everything until the detection. The leader repeats those entries without a probe, in the visit that plans the swap. They precede the joint configuration on one connection.

A simulation showed the remaining case. A checkpoint could archive a committed entry that the learner lacked, which then had to pull it before the swap. A compaction now first sends such entries directly: about 120 ms of a shard's writes for each checkpoint.

A retry repeats nothing while the voter has acknowledged no more than the learner. On a saturated link, it would otherwise double the traffic when that hurts most.

## After a drop

The first probe used to carry the newest entries, which the voter rejected because the earlier ones were lost in flight. It now starts after the last acknowledged entry, and a learner's probe is empty.

## What failed

The random Raft schedules found that a leader could name itself as its relay. Reading then showed that a voter with an older configuration could forward to a removed member, so the route starts only once the voter holds the latest one.
