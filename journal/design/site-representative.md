# A third voter represents the primary site

## Problem

Two primary nodes died 10 s apart, with a healthy link and secondary site. Their common shards kept a majority, the third voter and the secondary voter. But a log-only
voter did not count for the two-site rule, so these shards were blocked, and the controllers took the whole cluster to async. When the rest of the site was lost 8 s later,
420 and 442 acknowledged writes were gone in two runs at 500 writes/s. A fire that spreads is the ordinary way to lose a site.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Keep the shard blocked without starting async, until a primary node has copied it | Two paired nodes share about 670 shards of 200 MB. At 128 MiB/s, their writes would fail for many minutes |
| Start async, but let healthy shards keep waiting for the secondary | The writes would survive, but no promotion could prove it, and each shard would need its own rule for giving up |
| A mode for each shard | The leases and the verdict rest on one state ID for the cluster |
| Count the third voter for the primary site | The shard commits on the same two disks as it did in async. Only the other shards change: they stay in sync |

[The third voter's design](third-voter.md) had rejected the last option for two reasons.

- Such a write survives the loss of the secondary only if a primary disk with data returns. That was equally true in async, and is true of every older write of the
  shard. The status says that no second site is confirmed. The third voter now copies the data at once, and the repair starts after 35 s as it did in async.
- A promotion cannot use a log alone. So only the primary site has a representative, and only while no voter with data is current there. A switchover waits until no shard
  lags. If a site is promoted with a third voter that is ahead anyway, the verdict names the sync state.

## Checks

The Spin model lets the third voter represent its site at any time. In 13.4 million states, every sync write is on the secondary voter, and on a primary replica or on a
log that connects to one. The schedule above now ends in sync with `no-data-loss` and no missing write, in one run on real processes.

## Not covered

A leader that has lost its own path across the link, while its partner is down, still blocks and starts async. The link is then not healthy for that shard.
