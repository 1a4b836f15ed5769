# The cluster version

**Problem.** Frames and log batches accepted exactly one version, so any change of a format needed a full stop.

The version is a field of the topology. A separate record was the alternative, but the topology already reaches every process, is persisted by each,
and is part of a promotion's plan. The first byte of each frame and log batch is the writer's cluster version. An old binary thus stops at the first
batch that it may not understand, with an error that is not corruption, and an old binary on an empty disk stops at the first frame. Only a frame of
its own cluster and of a current generation stops a process; otherwise a stray process could stop a whole cluster.

`TestUpgradeNodeByNode` runs the ranges 2 to 2 and 2 to 3. It found that topology deltas and the controllers' frames lacked the version. Version 3
differs there only in that first byte: no real format depends on the version yet.

Version 1 reports no range, so it cannot take part. Its check of the first byte makes it refuse version 2's logs. At first that check
refused its frames too. Then the peer handshake gained steps, and the test with both binaries showed frame bytes logged as a refusal's text. Peers
therefore have a preface version of their own, while the Go client keeps version 1. The handshake precedes any knowledge of the cluster version, so
a later change of it must keep accepting this one.

The stored fixtures are whole clusters of 4 storage nodes and 6 controllers, 65 kB and 76 kB as zip files. They open at new ports, so they also test a
change of every address. Their request IDs were expected to have expired, but a shard's clock does not advance across terms, so they
still replay. The dials to the old addresses exposed a nil dereference after a failed write of the preface.

## pbjson stays

| Library | Why it does not give the documented JSON |
|---|---|
| `protojson` | Prints 64-bit integers as strings, with no option against it |
| `encoding/json` on the generated structs | Their tags have `omitempty`, which drops `"degraded": false` and every zero count, and timestamps become objects |

Correcting either output needs a walk over the message's descriptor, which is all that the 90 lines of `pbjson` are.
