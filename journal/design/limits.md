# Which open bugs are limits

A bug becomes a limit only with two histories that the deciding machines cannot tell apart, and that need opposite actions. A model that had not written the arguments
checked them by reading, and looked for a third action or an earlier decision that avoids both histories. The check is model-labelled.

| Case and argument | Way out that the check tried | Result |
|---|---|---|
| [A late call without a token](token.md#two-candidates-for-limits) | Refuse all calls without a token for 10 minutes after a recovery | That stops every released program just when it must resume, and a delay has no bound. It did not hold: the rejection itself [can say that it is not final](../bugs/late-call-without-token.md). A rejection that is lost with all its replicas is a known issue, because a refusal would avoid it |
| [A recovery from a former leader](token.md#two-candidates-for-limits) | Drop the unproven entries, or make no rejection final while that leader is down | The first loses acknowledged writes. With the second, one node that never returns ends all final rejections of its shards. It did not hold: [a record of each term](../bugs/recover-revives-rejected-write.md#attempts-for-a-shard-with-two-sites) would decide it, so it is a known issue |
| [A backup that misses a later raise](../bugs/backup-misses-later-raise.md) | Derive the versions from the clock alone | A raise has to pass a foreign backup's versions at once, so no rate bounds it. It holds, also against [earlier decisions](../bugs/backup-misses-later-raise.md#why-no-earlier-decision-avoids-it) |
| [Simultaneous restores](../bugs/simultaneous-restores-repeat-versions.md) | Random bits in the first term | They lower the probability, but not to zero, and cost the order of restores. It holds |
| [A false client report](../bugs/false-client-report.md) | Signed state IDs | Built for new certificates. A released client's true report has no signature, so it holds for the certificates of such clients |

## Arguments

These arguments are model-labelled. Each must hold for every design with exactly two sites, automatic async and a bounded stall, including one that decides earlier or gives up availability. [Three of them fail](#a-check-of-these-arguments) in whole or in part.

### An old primary site that still runs

[The bug](../bugs/one-node-vouches-for-old-primary.md). In history A, the link is cut. In B, the link is cut too, and an operator who cannot reach the primary site confirms the fence and promotes. No arbiter exists.
The primary site receives the same messages in both, and must start async in A. So it accepts writes in B. The secondary site receives the same messages in B as after a fire, so it must accept the promotion.

A [serving lease](serving-lease.md) does not help, because in A it must come from the primary site alone. A lease from outside is the arbiter, which is a third site, or the manual policy, which is not automatic. Both are options.
A stricter rule for restarts removes only some schedules of B, and its attempt is below.

### Two promotions from one switchover

[The bug](../bugs/both-sites-promoted-to-one-generation.md). Some instant of a switchover must leave both sites promotable: the last message that changes the roles can be lost, and either site can burn down then.
In history A, west burns down. In B, west is promoted while east is down, and then burns down. East has the same disks in both, and its operator confirms the same. It must be promotable in A, so it is in B, without west's writes.

Each site chooses its first state ID from its own disks, and so the same one in either order. The two differ, so the second is the lower in one order. Only a clock could order them, and no clock does if both sites keep running.
An arbiter decides the case. A required one would be a third site.

### A third voter's log with a gap

[The bug](../bugs/replaced-third-voter-does-not-connect.md). Behind a cut link, a write must commit within the stall bound, on the primary site's two voters. If both disks are then destroyed, only a third copy in that site can have it.
No design guarantees that copy, because the site may have no third node or no space, and a copy of the data takes longer than the bound. To refuse writes until it exists would end automatic async.

The later entries cannot replace the gap. Two histories that differ only within it leave the same disks, and give those entries different conditions and sums.
The copy now starts at an eighth of free space instead of a third. Below that, it would risk `disk-low`, at which the node frees the connected logs of its other shards.

### A lost range of request IDs

[The two histories](../bugs/limit-new-request-id-after-salvage.md) are a new debit and a retry with the same bytes, after every copy of the ID's block is unreadable. More copies or a longer log only raise the number of faults.
A time of first use within each ID would decide it, but callers choose their IDs, such as a payment's number. The refusal executes nothing twice, names its cause, and ends after 20 minutes.

### A late `apply` of version 3

[The bug](../bugs/late-version3-apply-marks-earlier-snapshots.md). One small transaction, and the last part of a large one whose first part only deleted keys and has left the history, leave the same disks.
A snapshot from just before is whole in the first history, and has half of a transaction in the second. The earlier decision would be to record the parts, which version 4 and later do. No release can change what version 3 has written.
The refusal changes nothing, and `--allow-partial-transactions` overrides it.

### A retired majority of the nodes

[The three histories](serving-lease.md#what-no-design-avoids) show that nodes which serve without controllers depend on the operator's statement that they are dead. `dr recover` refuses without `--confirm-powered-off`, so the limit needs a false one. That was untrue while the command [ignored removed nodes](../bugs/recover-ignores-removed-running-node.md).

The earlier decision is a lease from the controllers alone. It does not end the case: a partition that hides most storage nodes can hide most controllers too, and `dr recover-controllers` then takes the same statement about those.
Without any such command, the loss of two controllers would end the cluster. With a lease from the secondary site, a link cut would stop the primary site.

## A check of these arguments

A model-run independent test checked them. The check is model-labelled. Three do not hold as written, and their avoidable parts are [known issues](../../README.md#known-issues).

| Argument | Result | Test |
|---|---|---|
| A third voter's log with a gap | It does not hold. It assumes a copy of all data, and a copy of only the missing entries or of the changed keys was not tried | `TestKnownIssueRecoveryDropsLogOfThirdVoterWithoutCopy` |
| A retired majority of the nodes | It holds only for a false confirmation. None was needed [behind a firewall that resets connections](../bugs/connection-reset-counts-as-stopped.md), or [after a promotion](../bugs/promoted-nodes-retired-without-lease.md). Both are fixed | `TestRefusedConnectionDoesNotShowStoppedNode`, `TestRecoveryRefusesPromotedNodesWithoutLease` |
| Two promotions from one switchover | It holds for the missing writes, but not for the lower IDs: a clock would order two sequential promotions | `TestKnownIssueSecondPromotionLowersStateID` |

A second model-run review found two more.

| Argument | Result | Test |
|---|---|---|
| A clone of a machine | It does not hold, because [every reboot could count as a move](moved-stores.md#what-remains) | `TestKnownIssueCloneOfMachineCountsAsReboot` |
| The audit log | It holds only behind a cut link. [With a working link](../bugs/promotion-loses-audit-event.md), a command could wait for its event | `TestKnownIssuePromotionLosesAuditEventOfSyncMode` |

## Attempts that failed

Both rules were built and run in the simulation. Each turns an ordinary double fault into an outage that needs an operator.

| Case | Rule | Result |
|---|---|---|
| An old primary site that restarts in part | The site counts as stopped unless half of its storage nodes have kept running | Six tests of `test/sim/disks` failed, among them `TestOrdinaryDoubleFaultsNeedNoOperator`: after two reboots behind a cut link, the site served nothing. A site that was only unreachable still accepts writes |
| [An async state that one node knows](../bugs/controller-forgets-async-state.md) | With an unchecked disk, the controllers wait for both primary replicas of each shard, instead of one | It closed the known issue's schedule, and `test/sim/disks` and `test/sim/pairs` passed. But after a power loss from which one controller and one node did not return, no shard served (`TestSiteRestartsWithoutOneControllerAndOneNode`). That is worse than the bug, which needs a rollback. It stays a known issue |

The second has a design that was not built: most primary nodes store an async state before it starts, and the controllers wait for half of them. It adds a round to each switch, and blocks async while most of those nodes are down.
