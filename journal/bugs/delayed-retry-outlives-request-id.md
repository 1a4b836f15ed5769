# A retry that was sent in time applied twice after a short pause

**Found by** a model-labelled test of the clients, on real processes.

**How it showed.** An `add` was repeated over HTTP after 590 s, to a proxy or a secondary node that was paused for 160 s. 44 and 43 of 200 credits
were applied twice, and none without the pause.

**Cause.** Package `inputage` accepts a delay of 3 minutes at each of three stages, measured from the sending of the repetition. The window starts at the
first call, and a shard remembered an ID for as little as 660 s. So only 60 s of delay were covered at the window's end, instead of 540 s.

**Fix.** The deduplication clock runs at half speed, so an ID lasts 22 to 33 minutes. The log alone determines the speed. No shard record, image or backup
changes its format, and replicas cannot differ by their binary or by when they learn of `upgrade finalize`.

- From cluster version 4 on, the leader sets `raft.Entry.HasExactTime`, and replicas halve the time of such an entry.
- Below it, the leader changes its timestamp once a minute. Every release counts such a difference as 30 s.

| Rejected option | Reason |
|---|---|
| Accept at most 60 s of delay | Each stage would get 20 s, which closes idle connections and caps `max_write_stall` |
| A longer stored window | Earlier releases refuse an image with another window, and the switch would need a log position in each shard |
| Round the timestamp to whole minutes | A wall clock that steps back across a minute's start counts that minute again |

**Elsewhere.**

| Derived from the window | Result |
|---|---|
| Refusal of the IDs that a salvage has lost | The same mistake. It lasts 20 minutes instead of 11. The tests that stated 11 now state 20 |
| The deleted keys that a restore of a prefix lists | The same mistake. Missing history now counts for 19 minutes instead of 10 |
| `findRecoveryAge` | Right. It bounds the age of one call, which is at most 9 minutes |
| The IDs in backups, restores and exports | They follow the shard's periods, and so last longer too |

**Tests.** `TestRequestIDSurvivesDelayedRepetition` at versions 3 and 4, and `TestLostRequestIDsEndByElapsedTime`.
On real processes, one run through a proxy and one through a node applied none of 200 credits twice. Three test helpers that wait for IDs to expire now take a minute per step.

**Cost.** Request IDs take twice the space on disk, in filters, in images and in full backups. The refusals after a salvage last 9 minutes longer.
Below version 4, the time of an exported transaction can be a minute early. A shard keeps the bug while its leader runs an earlier release.
