# The order of transactions beside a dropped revert

## Problem

Shards commit a prefix revert at different times, and write other keys meanwhile. So a multi-tag transaction M can follow the commit in shard B and precede it in shard A, where a transaction T builds on it.
`apply` installs all shards at once ([dropped-rewinds.md](dropped-rewinds.md)), and a shard decides its single-tag transactions in the order of their versions. Together those form a cycle.

## Options

| Option | Judgment |
|---|---|
| A prepared job refuses multi-tag prepares in its whole shard | Costs availability, and does nothing for existing logs |
| Move M before the revert | Wrong if M has a key with the prefix in B, or depends on a later transaction of B |
| List T as a conflict | Safe, but any revert beside traffic would need manual work |
| **Move the revert before M and T in shard A** | Chosen. They follow the decision in real time, and A had the prefix locked, so they commute with the revert |

## Choice

- One more pass over the files gives each shard a boundary. A multi-tag transaction with a prepare after any boundary follows the revert, and moves the boundaries of its other shards before its writes, until nothing changes.
- The revert takes the version before the first transaction that it overtakes. That entry wrote no key with the prefix. A rejection without request IDs later passes its original version, also in a rerun. No format changes.
- The run checks that they commute. It refuses the revert if they share a key, or if a merged transaction would need a lower version. The shards then list it in their own order.
- `resolve` has no positions. It puts a conflict no earlier than the preceding ones of its keys.

## Cost

One pass, and the versions of the parts in the epochs of the reverts in memory. After a restore, or with a merged or missing shard, that is all parts.
An overtaking revert gives its keys lower versions than the old site did. A merged export of a revert beside multi-tag traffic is usually a conflict.

## Left

If merged transactions form a real cycle, `resolve --apply` executes the revert first, with the writes of clients that it contains. It [refuses](../bugs/resolved-merged-revert-restores-replaced-value.md) if a later conflict would undo one of those.
