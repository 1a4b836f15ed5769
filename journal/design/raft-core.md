# Raft core

## Problem

A commit must sometimes wait for a voter in each site, and a node hosts about 1,333 replicas that are almost
always idle. `go.etcd.io/raft` has no commit groups and ticks every group. A wrapper would have to hold back
apply, reads, snapshots and membership separately, each behind a second commit index.

## Measurement

`go test ./internal/protocol/raft -run '^$' -bench Commit -count 3 -cpu 1`: 20,000 groups of three voters and a learner in
one process, one 700-byte write at a time on all four replicas through apply and compaction, with no encoding and
no disk. AMD EPYC, shared with other jobs. etcd (v3.7.0, `RawNode` on `MemoryStorage`) is not ticked, which favors it.

| | CPU per write, three runs | Allocations per write | Heap per idle replica |
|---|---|---|---|
| `internal/protocol/raft` | 3.5, 3.0, 2.8 µs | 4 (192 B) | 558 B |
| `go.etcd.io/raft/v3` | 29.9, 28.8, 30.4 µs | 191 (7.9 KB) | 2,830 B, with its storage |

The four allocations are one log slot per replica. Keeping spare capacity would avoid them, but a used slot refers to
entry data, which aliases a whole network frame, and slots that `TakeCommitted` returned cannot be cleared. That
alternative was not measured.

## Decisions

- **Callbacks instead of a `Ready` value.** The host encodes each message straight into a per-peer frame and each
  entry into the log batch. A `Ready` would need per-group buffers or an allocation per message.
- **No timers.** `Retry` is the only loss recovery, and `NeedsRetry` is false for an idle group. A retry sends an
  empty append, so a slow link is not made slower by duplicate entries.
- **Flow control with two windows.** Counting unacknowledged bytes exactly needs the size of entries that the host
  may already have compacted. A member instead has one closed and one open window of 1 MiB: two integers.
- **A pre-vote carries the sender's current term.** With no heartbeats a follower can keep a deposed but reachable
  leader forever, and would refuse every pre-vote. A higher term in the pre-vote clears that leader.
- **A demoted leader transfers leadership instead of stepping down,** since its followers would not notice a step-down.
- **Vote requests leave in parallel with the candidate's sync.** The candidate does not lead before its own vote is
  durable, and a grant echoes the last entry that it was given for. Without the echo, a candidate that lost unsynced
  entries in a crash could win the same term with a delayed grant.
- **The target of a learner swap must be a member of the committed configuration,** not necessarily a learner in it.
  The stricter rule deadlocks: after S is swapped for L, the joint entry commits and L dies, the committed
  configuration is the joint one, in which S is still a voter. Promotion needs only that the secondary knows the member.

## Wrong guesses

- The first `Campaign` discarded the votes of the running election. If a sync takes longer than the host's election
  timer, no election ever ends. A pre-candidate now keeps counting votes (`testdata/scripts/election`).
- Followers were going to treat the retain index as a commit index, to avoid pulling entries that they already hold.
  A replica ID that a deposed leader added can be reused with a different log suffix, which makes that unsafe.
  `AppendCommitted` instead accepts any predecessor whose term matches.
- The differential test first failed on a schedule in which a deposed leader reconnects to one replica that accepts its
  entry and one that deposes it. Both orders are legal, so the test restarts that leader in both implementations.

## Checks

10,000 random schedules of 4,000 steps passed (350,602 commits, 57,991 configuration entries, 92,045 reads, 52,827
leaders), as did 3,000 differential schedules.
