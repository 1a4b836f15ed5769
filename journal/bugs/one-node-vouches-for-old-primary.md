# One running node lets the rest of an old primary restart (open)

**Found by** a model-run independent test of [the cold start](restarted-primary-serves.md).

**Symptom.** Behind a cut link, two of three primary storage nodes were killed, so the site served nothing. The fence did not reach the third. After the promotion the two restarted, and both sites paid out one balance.

**Cause.** A controller quorum and one running storage node count as a running site.

**Fixed with an arbiter.** Controllers that find their arbiter fenced admit no node, unless the secondary site reports no fence. They ask the arbiter after each node's start,
and do not wait for one that is down.

**Attempt, undone.** Commits 54da3ea0 and 5580c871 counted a site as stopped if two or more of its nodes were down and no shard had a majority. That closed this case, but not that of
a site of two nodes. With one node of three dead during an outage, the restart of a second then needed an operator. Eight fault tests had to give up their assertion that none is needed,
`dr recover` failed on real processes because its only survivor was not admitted, and [a confirmation outlived its use](confirmation-covers-later-stop.md).
An independent review advised keeping the rule, before that failure of `dr recover` was known.

A [second attempt](../design/limits.md#attempts-that-failed) with a majority of the nodes failed likewise.

**Why it stays open.** The primary site receives the same messages whether or not a promotion took place, so any rule that refuses this restart refuses the ordinary one too. Nor would it suffice:
a site that is paused and resumed, or only unreachable, has no restart at all. Stopping a running site needs a lease from outside it, and async mode exists to run without one.
Under the manual policy, or with a fenced arbiter, a site that was in sync acknowledges no write in any of these cases.

**Tests.** sim: `TestFencedArbiterReadmitsNoOldPrimary`, and the expected failure `TestLimitOneRunningNodeReadmitsOldPrimary`.

**Cost.** With an arbiter, a restart during an outage takes up to 0.5 s longer, or 3 s if the arbiter has just failed.
