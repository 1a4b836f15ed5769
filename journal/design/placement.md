# Placement and switchover

## Copysets

At 3 writes/s per shard nothing batches within a shard, so the number of peers on a leader's commit path decides frames and syncs per write.
The leader and its secondary voter are already a majority, so that path has only the secondary voter.

Each site's nodes form a ring, grouped by rack, and are paired at a few fixed offsets. Both sites use the same construction, and pair *i* of one
site meets pair *i* of the other. With 30 + 30 nodes and 20,000 shards, `TestLeaderHasOneSecondaryVoter` finds exactly one secondary voter per
leader at scatter widths 1, 2, 3, 4 and 8. Choosing the secondary pair independently would give up to one per pair. Random permutations, as in
the usual copyset construction, leave a node over at odd counts and do not separate racks by themselves. In the reference run, width 4
cost 4% more CPU than width 1, at the same latency.

## Moves

Recomputing the ideal layout for the new node set would keep the copysets, but shifts the ring and so moves a large part of all replicas. The planner instead
moves single replicas to the least loaded node. That adds pairs; in the secondary site the newcomer always takes the learner's slot, so it does not
add peers to the commit path.

The controller does not track single moves, which would make its traffic depend on the shard count. It paces by the difference between the
replicas that a node is assigned and those that it reports as current.

A wrong guess: any node below the mean was a target. While the new node was at its pace limit, old nodes that had just fallen below the mean
were refilled from other old nodes, and the property test counted 193 copies where 171 were needed. A target must now have at least a quarter
of the largest deficit.

## Switchover

The two-site commit rule is symmetric, so a switchover needs no mode of its own. The difficulty is promotion: in the middle, each site holds the
majority of some shards, and either may be lost. Handing the leases over at one instant would leave one site without evidence, so both sites hold
leases and prepare states from the first step to the last. The controller adds the new voters before it hands over the leadership and
demotes the old ones, which avoids an election timeout.

Destroying a site in the middle (`TestSiteLossDuringSwitchover`) showed a wrong guess. Once the controller had moved, it went on granting
leases to its own site after the other had died, and `dr fence` took those grants as proof that the stop time was false. A grant from the
node's own site now extends the deadline without counting as contact with the other site.

With 60 nodes and 20,000 shards on one shared 32-core machine (load average about 90), under 20,000 writes/s, a switchover took 2.9 s in each
direction. The longest stall of that whole run, which also drained a node and added one, was 122 ms, with every write in sync.
