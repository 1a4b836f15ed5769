# Reapplying transactions across shards

This analysis is model-labelled. Options were rejected by argument unless a figure is given.

## Problem

`apply` decided the transactions of each shard in order, behind one position. A transfer has a part in two shards, and those can be in different files: a consistent promotion
removes one and drops the other. Two shards can also write two transfers in opposite orders, so no position can cover them.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the parts are joined | In `apply`. Each shard exports its own commit records | In the export, which never sees the removed parts |
| What executes them | A new attempt. Its prepare calls the rules of any other transaction | Two-phase commit in the command: its death would leave locks |
| What makes it once | A permanent mark at the home, written with its part | The request ID, which expires and is optional |
| Whether the promoted site has finished it | Each shard marks the parts that it writes from a retained intent, and the prepare finds the mark | Computing that from the plan: a forced recovery or an undo changes the answer |
| Versions | New ones. A record says that only such writes have changed a key | The old ones: two additions in the other order would give one version two values |
| Order | Ranks from key and position. A debit follows earlier credits, and a credit follows nothing | Every write before a prepare: a run would take at least as long as the outage. No order: a later debit takes the funds of an earlier one |
| A busy account | One read. If its value covers all debits of a batch, they need no order | Ranks alone: they then grow with the number of its transfers |
| A counter with a `ttl` | The intent records that bit. If the shard differs, one site has expired the value: it is removed, or the addition becomes a delete | Exporting sums: shared additions have none. Exporting expiries: the sites execute them at different positions |
| Memory | Batches of commit epochs, because no transaction depends on a later epoch | Ranking the whole export |
| A transaction without all its parts | One conflict that no resolution executes | Executing the rest: the export cannot tell a retained part from a lost one |

Rejections arrive in no particular order, so a failed attempt is followed by a check of every part. A dry run sends only that check, and so lists the same conflicts.

An exported addition of one shard used to wait until its counter had no intent, which never happens on a hot account. It now passes the escrow rule, and any other conflict is decided without the locks.

## What failed

- The mark of a retained intent was keyed by term and sequence. Two homes share those, so 4 of 200 random drills took one part for present, and listed a conflict.
- The steps of an entry share a version. A client's addition after a returned one left the key's record valid, so the entry deletes it.
- A part was added to a value that the old site had expired, and recreated a counter that the promoted site had expired. A manual test found both, because no random payment has a `ttl`.
- The history marked a single-tag addition as commutative before it had inherited its counter's `ttl`. After a part had renumbered that counter, `apply` took it for expired: 50 + 1 returned as 1.
  The history now clears the mark, as the export of a log entry does. A simulation compares all 1,110 sequences of up to three writes with their acknowledged results.
- A transaction is answered before its parts are written, so the next one compared its `had_ttl` with the value before a put, and got `key_changed`. A conflict now waits for the returned intents on its key.
  It does not wait for those of clients, which a busy key always has.
- The expiry of a returned part's value left a tombstone, because its version was new. It now counts under the exported version.
- The last removed transaction of a shard had the last version of its log, which put it after prepares that had followed it. An empty one has that version now.
- The history merged two puts from both sides of a prepare into one transaction with the later version, so the part ran first: 50 + 1 returned as 1, and the puts got `key_changed`.
  The schedule now moves a prepare after such transactions, up to the next write of a part. Splitting them was rejected, because the history lacks the replaced value.

## Speed

[Later runs](apply-speed.md) have the current figures. On 16 shared cores with a load above 140, `BenchmarkApply` with 2,000 shards reached 8,708 and 8,263 transactions/s.
Four concurrent requests for each node gave 10,429 and 8,572, which is within the noise, so that was not kept. A first run of each gave no result.

## Limits

- A transaction that a plain promotion has broken is `parts_missing`. `apply` does not complete it.
- `dr conflicts resolve` watches only the home shards for a recovery during its run.
- A condition on an absent key does not remove a value whose `ttl` had expired only in the old site.
- Additions to a counter with a `ttl` keep their order, so a busy one needs many ranks.
- A transaction above one entry conflicts with a key that has a new version.
- A revert in a shard with parts has no exact range, so a retry from before it can fail with `partly_reverted`.
