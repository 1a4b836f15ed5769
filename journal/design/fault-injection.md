# One set of fault primitives

## Problem

Three programs injected faults into real processes: `twinkv chaos`, a catch-up measurement, and the independent check's driver. Two restored old disks
with code of their own, and bits were flipped in three places. The catch-up program had its own cluster setup, polling and load handling, and compared
replicas but did not check the clients' history. The mutation checks ran the whole simulation once for each mutation, one after another, and CI omitted them.

## Options

| Option | Result |
|---|---|
| The independent driver imports `devcluster` | Rejected: it would no longer see the product only from outside |
| The driver runs `twinkv chaos` for its faults | Rejected: a scenario owns its cluster and load, and the checker needs the exact interval of each fault |
| The primitives are methods of `devcluster`, and the driver calls them through `twinkv dev` | Chosen. It took three new subcommands |

The catch-up runs became scenarios. Each now has a new cluster, so the reset of the recovery wait between them is gone, and their histories are checked.
Each phase has its own client connections, so its first writes include a connection setup. `catch-up-dominant-shard` had 10,000 times the mean backlog,
which is half of the total only with 20,000 shards; it now has half of the total at any shard count.

Mutations are build overlays (`go test -overlay`) instead of copies of the tree, and each runs one directed test. All 16 took 16 s, with 194 s of CPU, on
32 busy cores. The step no longer shows which mutations the random simulation finds by itself.

## What it found

`duplicate-process` slept for a fixed time and then looked for the refusal in the duplicate's log. Its failure was first attributed to the machine's load.
With a wait for the log line instead, it still failed after 50 s, and the log showed the cause: the probe for a running process carried no handshake
revision, so it was refused as cluster version 1, and every duplicate was accepted.

Bit flips drew their offsets from the schedule's generator. The number of draws depends on the files' sizes, so in the random schedule they would have
made a seed irreproducible. They now use a generator of their own.
