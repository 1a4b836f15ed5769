# The position of a snapshot

A clearing application got unbalanced books from a backup under load, from a promotion during catch-up, and from any report over several shards. All three
need a cut through 20,000 logs that is closed under real-time order, although dependent writes pass through different nodes and carry no token.

## Options

| Option | Cost | Result |
|---|---|---|
| Hybrid logical clock | Every response waits out the clock offset, because nothing links a write to its predecessor. Clocks that are seconds apart cost seconds a write, and an offset beyond the measured one breaks the order silently | Rejected by reasoning; not built |
| A marker entry in each log | 20,000 entries on four replicas for each snapshot: a third of the peak write rate, on an idle cluster too | Rejected by reasoning |
| A vector of commit indexes | No tag in entries, but a replica that catches up must get 3,600 vectors an hour beside the log | Rejected by reasoning |
| Epoch tags with a hold | Up to 4 bytes an entry, and responses wait for one round trip within the site once a second | Chosen |

The leader of shard 0 coordinates. A round needs a leader for every shard anyway, so that costs no availability, and `snapshot create` gets routing and
retries as an ordinary query. Safety does not need a single coordinator.

## What the checks found

- The first version let a release end any hold of its epoch. Spin found this in 1.4 s: a node begins epoch k, restarts, is elected again, appends with the old
  epoch, and then gets a duplicate of the begin and the release for its earlier process. Releases now echo the incarnation. The model was written after
  the first draft of the Go code and before nodes ran it.
- Two rounds with two faults exceed 4 GB (49 million states without a violation). One round with three faults (6.5 million states) and two rounds with one
  (5.2 million) are exhaustive.
- The simulation found that an import after the loss of all replicas could reuse an epoch, because no vote passes it on. Nodes now also raise their epoch
  from the catalog, and refuse a token whose time differs from the catalog's.
- The chains of the simulation first overlapped during outages. Their unknown outcomes made the linearizability check of one seed in 160 exponential.

## Measurements

Eight nodes and 20,000 shards on one shared 32-core machine with a load average of 25 to 35, one run:

| | 8,000 writes/s | Saturated, 183,000 writes/s |
|---|---|---|
| `POST /v1/snapshot`, median and maximum of 30 | 14, 24 ms | 67, 373 ms |
| `secondary_snapshot_age_ms`, median and maximum of 20 | 968, 1,502 | 987, 1,633 |

Idle, the eight nodes use 0.30 cores with rounds and 0.22 without: 1 µs a second for each replica, in five passes over the replicas. Messages and log
writes do not grow with the shard count, because the list of leaderships travels as a hash. Caching the passes under a change counter was not built.

The hold first had a fixed limit of 50 ms. On 60 virtual machines with round-trip tails of 20 ms, the p99 rose from 18 to 27 ms, in a build that also had
the forced moves of [history-layout.md](history-layout.md); the two were not separated. A periodic round now starts with 12.5 ms, and doubles that
only after a failure. Its gain has not been measured.

## Rounds without idle replicas

The five passes were replaced by what the previous round found. The partition counts changes of terms, roles, configurations and layouts. While that count stands still:

| Pass | Replacement |
|---|---|
| Poll and claims | The same roster and the same lists |
| A member's check | The list was accepted at this count |
| Support | One quorum test for each distinct sequence of member nodes, plus one for each rejected claim |
| Closure | Only leaders that had an input since all their members held the whole log. The replicas of a list share one closed epoch |
| Progress | One witness for each list. The lowest shared epoch is exact if its witness is not further ahead |

Only a result without an exception is reused, so a missed change can matter only if it turns a positive answer negative. Builds with the tag `invariants` repeat the
passes on which safety depends, and compare. A leader now reads its node's epoch when it appends, instead of being told in each round.

Four idle nodes with 20,000 shards, on a busy machine, in three consecutive intervals:

| | CPU ms per second | Of that in package `epoch` |
|---|---|---|
| dd09ec1 | 59, 61, 58 | |
| Five passes | 169, 164, 167 | 44 |
| Reused results | 117, 110, 109 | 0.6 |

The rest is wake-ups and heartbeats, which do not grow with the shard count. A dense table of each replica's term and role, with unchanged passes, was estimated
to gain only a factor of six. A checkpoint saves every hard state, so it causes one full round.

## Which replica answers

Snapshot reads run on a worker that writes do not use. A replica whose disk is stalled, or that has dropped the history early, leaves the read to the others. Those confirm a new
snapshot about 250 ms after the leader. A read that requires both sites is answered by a secondary voter in sync mode, and by any replica once the floor has reached the snapshot.
Outside sync mode, a shard that can commit without its primary-site data, as during a switchover, serves it only from the primary site. A shard that is copied takes its history along.

If the clock of shard 0's leader is up to a minute behind the newest snapshot, each snapshot's time is 1 ms after the previous one until the clock catches up.
