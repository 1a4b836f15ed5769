# The switchover: checks, deadlines and its exposure to a link cut

**Problem.** An idle cluster accepted a switchover over a route with a wrong MTU, and then stalled. Only step 1 had a deadline, and the command had none. A stalled
switchover could keep the cluster in async. A link cut in steps 2 and 3 fails writes, and the goal was to expose at most 1% of the shards at any moment.

## No protocol keeps the exposure below 50% at every moment

Call a shard *exposed* if a cut at that moment, which never heals, would stop it.

1. After a cut, only one site may start async. Otherwise one state ID would stand for two histories, and no promotion could give a true verdict.
2. That right is in the old site before the switchover, and in the new one afterwards. It passes in a message across the link. The sender must give it up before it knows
   that the message has arrived, so there is a moment at which a cut leaves it with neither site. Every shard is then exposed.
3. An arbiter could remove that moment, but not the next limit. A shard continues only if its majority is in the site with that right, and two majorities of one shard intersect.
   The right moves at once and the majorities move one by one, so at least half of the shards are in the wrong site just before or just after.

What a design can choose is the duration. The figures are from the simulation, with the 667 leaders per node of the reference run and 2,668 shards. The exposure is
the integral of the exposed share, from the change of the primary site.

| Design | Last shard moved after | Exposure |
|---|---|---|
| Batches of 64 shards per node, each after the reports of the last (before) | 2.16 s | 1.2 s |
| One batch, after the first reports to the new controller leader (chosen) | 1.86 s | 1.0 s |
| One batch, as soon as the controllers have moved | 1.76 s | 0.9 s |

The last design was in use briefly. If both replicas of the new site died as step 2 began, their leader gave the learner a vote before it noticed, and the shard stopped.

The batches duplicated the pacing of the shards' leaders, which allows 64 steps per tick and now sets the duration. These were considered and not built:

| Design | Estimate | Why not |
|---|---|---|
| No pacing | 0.2 s | Every switchover would delay writes like the failure of all leaders, to shorten a window that a cut rarely hits |
| Move the controllers after half of the shards | Half | The floor and the promotion would meet leaders in both sites before the primary site changes |
| Give each learner a vote first, then move the controllers and all leaders together | Half | It adds a phase that must be undone after a cut, and the leaders still move under pacing |
| Hold every shard in a joint configuration, and let the controllers' decision end it for elections too | 0.06 s, the controllers' move | This is the design to build if the window matters. It changes the quorum rule, on which the rollback checks and the promotion's proofs rely, and needs a model first |

## The test of the routes

| Option | Result |
|---|---|
| Trigger the MTU probes of the failure detector | They share the connection of the heartbeats, so a link that drops all large packets would start async. They cover no controller |
| Periodic probes in an idle cluster | A permanent cost on slow links |
| One padded probe for each process, from a controller of the other site | Chosen: 66 probes of 10 KiB for 60 nodes. It covers each host's route, but not each pair of hosts. Step 1 takes 0.19 s |

A process that is down is not waited for, because a switchover must continue after the failure of a node.

## What the surviving site knows

From cluster version 5, step 1 ends only when every majority of each node set includes a node that has stored the other site's set. A lease does not show that,
because the secondary site holds one before the switchover. A fence after step 1 therefore requires `--confirm-no-promotion`.

The storage nodes can still miss the new primary site. Their own controllers then start async after the old site is lost, and that state refuted a true stop time.

| Option | Result |
|---|---|
| Attribute a later state to the survivors whenever they know of a switchover | Rejected: in step 1 only the old site starts states, and its async state would no longer refute a false stop time |
| A controller sends its topology's version and primary site with its state ID | Chosen. The proof is the one for nodes that know the new primary site |

## Deadlines

Step 2 is reversed by exchanging the primary site again. Both node sets exist throughout, so the reversal is the tail of an ordinary switchover. It is reversed at once if the old site starts async:
until then the status named the new site as the primary for the whole cut, and so reported the writes as missing from the site that had them. Step 3 cannot be reversed
safely: the nodes that block it would block the way back too.

The wait of 10 s for absent nodes of the old site restarts whenever a node fails or returns. Without that, a switchover that had stalled on a dead node ended as soon as the node
returned, even if the old site had just been lost, and neither site could be promoted.

Step 3 stalls for good if the new primary site has two nodes and one is dead. In sync it keeps waiting, because the site can still be promoted if the old one is lost.
In async it ends, because that site's node set cannot prepare sync-recover. The loss of the old site then needs `dr recover` instead of a promotion, but sync protects
every new write.
