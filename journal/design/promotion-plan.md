# One plan for a promotion, whatever crashes

## Problem

Promotion forces 20,000 shards on 30 nodes with no controller. The command or any node can die at any step. If a rerun saw other nodes
than the first run, it could choose another log for a shard that already serves.

## Options

| Option | Result |
|---|---|
| Force each shard through its own election, with synthesized votes | Rejected on paper: it needs a forced-leader state in the Raft core, and a crash leaves shards in every stage |
| Store the plan on a majority, first writer wins | Rejected on paper: two runs can each store a plan on a minority, and a third cannot tell which may have started |
| **Single-decree Paxos among the secondary storage nodes** | Chosen. Its first phase is the round that collects the logs, so it costs no extra round |
| The chosen replica as the only voter | Rejected on paper: writes would be acknowledged from one disk until the second survivor is added |
| **The chosen replica appends a configuration of two voters in a new epoch's term** | Chosen. The rest is an ordinary election, and the Raft core gains one function of ten lines |

The forced entries, the removal of other replicas and the new identity follow each other in one node's log. A node that crashes in between
is still fenced, and repeats the steps. The epoch is a function of the generation (16 for each), so nothing has to be agreed about it.

## Measurements

`twinkv chaos SCENARIO --nodes 60 --shards 20000 --rate 60000 --workload reference`, one run each, on one shared 32-core machine.

| Scenario | From the start of `dr fence` until every shard serves |
|---|---|
| `promote-rejoin` | 0.62 s |
| `promote-sync` | 0.66 s |
| `promote-reconcile` | 0.79 s |
| `promote-missing-node` | 0.78 s |
| `promote-recover` | 0.95 s |
| `promote-relapse` | 2.27 s, at a load average of 53 |

A primary site that drops packets instead of refusing connections adds one probe timeout of 2 s to each of the two commands (4.1 s on 8 nodes).

## Wrong guesses

- **The plan is small.** With 100,000 shards, all affected and with short uncommitted tails, it is 9.9 MB, over twice the request limit. S2 left
  4.2 MB, which did not fit; Zstandard leaves 3.3 MB. That is why `shard_count` ends at 100,000.
- **A repeated fence should redefine who takes part.** `promote-interrupted` repeated the fence while one node was restarting. The promotion
  then went ahead without that node and reported `possible-data-loss`. Now a node stays expected once it has answered, and only
  `--allow-missing-nodes` drops it.
- **A restarted node's disk can be assumed intact.** The simulation promoted a rolled-back disk. The new controller then rebuilt that node,
  and two shards lost their majority. The coordinator now shows each restarted node what its peers remember of it.
- **Disk epochs need no gap.** The old primary gave an epoch to a wiped node without the secondary hearing of it, and the new generation
  gave the same one to another disk.
- **"Stays unavailable" is a final state.** One such shard keeps the whole cluster out of sync forever, even if its node is only switched
  off. `dr readmit` continues it; the controller's log decides between two late nodes.
- **An empty secondary site is an easy case.** Leaders saw that their peer reached the secondary nodes, whose new disks were not the members
  that they waited for, and handed leadership back and forth (2,100 terms in a minute). No shard stayed blocked long enough to start async.
