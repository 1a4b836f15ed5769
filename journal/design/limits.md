# Which open bugs are limits

A bug becomes a limit only with two histories that the deciding machines cannot tell apart, and that need opposite actions. A model that had not written the arguments
checked them by reading, and looked for a third action or an earlier decision that avoids both histories. The check is model-labelled.

| Case and argument | Way out that the check tried | Result |
|---|---|---|
| [A late call without a token](token.md#two-candidates-for-limits) | Refuse all calls without a token for 10 minutes after a recovery | That stops every released program just when it must resume, and a delay has no bound. It did not hold: the rejection itself [can say that it is not final](../bugs/late-call-without-token.md) |
| [A recovery from a former leader](token.md#two-candidates-for-limits) | Drop the unproven entries, or make no rejection final while that leader is down | The first loses acknowledged writes. With the second, one node that never returns ends all final rejections of its shards. It did not hold: [a record of each term](../bugs/recover-revives-rejected-write.md#attempts-for-a-shard-with-two-sites) would decide it, so it is a known issue |
| [Two promotions from one switchover](../bugs/both-sites-promoted-to-one-generation.md) | Give each site its own residue of state IDs and terms | That avoids equal IDs, but in one order they decrease, and the first promotion's writes are still absent. It holds |
| [A backup that misses a later raise](../bugs/backup-misses-later-raise.md) | Derive the versions from the clock alone | A raise has to pass a foreign backup's versions at once, so no rate bounds it. It holds, also against [earlier decisions](../bugs/backup-misses-later-raise.md#why-no-earlier-decision-avoids-it) |
| [Simultaneous restores](../bugs/simultaneous-restores-repeat-versions.md) | Random bits in the first term | They lower the probability, but not to zero, and cost the order of restores. It holds |
| [A new request ID in a lost range](../bugs/limit-new-request-id-after-salvage.md) | Search the retained log for the lost IDs | That helps only while the entry is retained. It holds |
| [A false client report](../bugs/false-client-report.md) | Signed state IDs | Built for new certificates. A released client's true report has no signature, so it holds for the certificates of such clients |
| [An old primary site that restarts in part](../bugs/one-node-vouches-for-old-primary.md) | Admit a node only with a peer of each site | That refuses every restart during an outage, and a site that never stopped needs no admission. It holds |
| [A rolled-back controller without witnesses](../bugs/controller-forgets-async-state.md) | Wait for the dead machines, or skip the ID | The first stops a cluster after any power loss that destroys them. A skip needs a new async state at every staggered start, which the manual policy forbids. It holds |
| A third voter's log with a gap. Two histories that differ only in the gap leave the same disks | Apply the later entries without the gap | Their conditions and additions depend on it, so they could give results that no client saw. It holds |
| A late `apply` of version 3. One small transaction, and the last part of a large one whose first part has expired, leave the same disks | Accept the snapshot | In the second history it has half of a transaction. It holds |

A model-labelled review has since checked one more argument, by reading. It rules out an exact export, but not one of `unproven` conflicts:

| Case and argument | Way out | Result |
|---|---|---|
| [An export without the plan of version 3](../bugs/export-needs-promoted-disk.md). The last entry of an old disk adds to a counter. In one history the promotion retained it, and in the other it dropped it and the new leader used that index for an empty entry. A client then overwrites the counter, the request ID and the history expire, and all promoted disks are replaced from images. Only the second history has a write to export | Derive the end of the retained log from the shards | A shard records its promotions only from version 4 on, and the replacement of its members overwrites the forced configuration. Versions of keys give only a lower bound. Exporting everything above it would add twice. It holds |
