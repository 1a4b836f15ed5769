# One running node let the rest of an old primary restart

**Found by** a model-run independent test of [the cold start](bug-restarted-primary-serves.md).

**Symptom.** Behind a cut link, two of three primary storage nodes were killed, so the site served nothing. The fence did not reach the third. After the promotion the two restarted, and both sites paid out one balance.

**Cause.** A controller quorum and one running storage node counted as a running site.

**Fix.** A site has also stopped if at least two of its storage nodes are down, and the others have a majority of no shard. Controllers that find their arbiter fenced admit
no node either, unless the secondary site reports no fence. They ask the arbiter after each node's start, and do not wait for one that is down.

**Not fixed.** Without a fenced arbiter, a single node can restart in a site of two, which has served nothing meanwhile. That site receives the same messages whether or not a
promotion took place. Refusing would make every crash of one node during an outage need an operator, and would not suffice: a site that is paused and resumed, or only
unreachable, has no restart at all. Stopping a running site needs a lease from outside it, and async mode exists to run without one. Under the manual policy, or with
a fenced arbiter, a site that was in sync acknowledges no write in any of these cases.

**Tests.** sim: `TestNodesWithoutShardMajorityReadmitNoOldPrimary`, `TestFencedArbiterReadmitsNoOldPrimary`, and the expected failure `TestKnownIssueSingleRestartReadmitsOldPrimary`.
`TestRunningSiteKeepsAdmissionOpen` asserted the fault. It now restarts one node, or all but the voters of one shard. Seven other simulations stop two of three nodes
behind a cut link, and now confirm the restart.

**Cost.** While the secondary site is unreachable, a site of three nodes needs `dr confirm-no-promotion` after two were down together. With an arbiter, a restart in such an outage takes
up to 0.5 s longer, or 3 s if the arbiter has just failed.
