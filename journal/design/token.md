# The recovery token

This analysis is model-labelled.

## Problem

A promotion or a forced recovery can drop the rejection of a retry. If the first call arrives afterwards, it is applied although its caller was told `not-applied`.
Forwarders inferred a call's age from its socket: from the previous response, and from HTTP/2 pings written beneath the gRPC library. That was wrong in both directions.
A load balancer or a library with a full socket made an old call look new, and an idle connection made a new call look old. Nor could an application say that a credit depends on a debit.

## The token

| Option | Result |
|---|---|
| The state ID | A forced recovery need not change it, and every link cut does |
| The shard's recovery number | It says nothing in another shard |
| One recovery number for all shards | The cluster, and not each shard, would have 15 forced recoveries in a generation |
| A counter in each forced configuration | Other shards would never learn of it |
| **The generation times 10^8, plus the recovery numbers that the controllers have reserved in it** | Chosen. The controllers store nothing new. The topology gains one byte for each shard, and only after a forced recovery |

A reservation follows the loss of the shard's majority, and precedes its next response. So each response that the recovery can contradict has a lower token.
The byte for each shard tells a leader whether its node's topology already counts its own recovery. If not, it refuses conditions and the client retries.

## Two strengths

A client's own token must not cause errors where nothing is at risk, and an application's token must never be renewed silently.

- **The client's token** is compared only with the recoveries of the write's shard. An idle client has an outdated one, so the leader's refusal, which appends nothing, gives the
  recovery's age. A younger call continues, and so does any call with a generated request ID. Clients and nodes of version 4 know this exchange, which keeps both directions compatible.
- **The application's token** must equal the cluster's. Its encoding is invalid for a node of version 4, which therefore cannot ignore it.

## When `recovery_token_changed` is `not-applied`

| Option | Result |
|---|---|
| Refuse before the log | An earlier call may have been applied and retained. The request ID must be looked up |
| Look it up with a read | An earlier call may have been applied and dropped. `dr reconcile apply` would execute it after its caller was told `not-applied` |
| Store the rejection under the request ID | A caller whose token was merely old would need a new ID, and IDs usually derive from payments |
| **Append an entry that can only replay** | Chosen. It leaves the same record as any rejection, which `apply` honors, and the ID stays usable with the new token |

The next leader's topology can be older, so it could accept a delayed attempt with the same token. The entry therefore has its leader's token, the shard keeps the highest one, and a leader whose
node is below it accepts no condition.

After a promotion the outcome is always `not-applied`, because no leader of the new generation has accepted the old token. After another shard's forced recovery, an unanswered attempt may be in a
log of this shard, so the rule for all rejections decides.

The token orders a write against a recovery, and no more. A credit from before the recovery can survive its debit; a consistent promotion or requiring both sites prevents that.
Other shards learn of a forced recovery with their node's next topology.

## What remains for callers without a token

From cluster version 6 on, a forwarder [dates a call by its connection](../bugs/retransmitted-write-outlives-rejection.md). This section describes version 5.

A forwarder dates a call by its arrival. It also notices a pause of its own process of 500 ms or more, and dates the calls of the next 500 ms by the start of that pause, or by their connection if that is later.
The first version lacked the connection's time, and refused a new caller just after the pause.

The deleted inference also caught a call that the network delayed on an established connection. That call cannot be told from a new one on an idle connection, and refusing both failed
the next put on 50 of 50 idle HTTP connections to a proxy, 2 s after a promotion. Now none fails, with 16 or 20,000 shards, or with the new proxy before a cluster of version 4.

## Entries of a removed node

In a shard with one site, a rejection is final once no member can hold an overwritten attempt. A removed node never confirms that. Leaders now ignore it, and `dr import` omits the entries above its commit index.

Omitting them always would lose acknowledged writes: a node stores its commit index 100 ms late, and an operator may remove two dead voters before importing their disks.
With the logs of a majority, the best one has no overwritten entry. So the import omits them only from a minority, which needs `--confirm-data-loss` anyway, and its report has the whole transactions.
They are not in the format of `dr reconcile`, whose files belong to a promotion, and whose unproven writes are never applied.

## Two candidates for limits

[Both were checked](limits.md). The first has since [been fixed](../bugs/late-call-without-token.md) for promotions, and the second is a known issue.

**A late call without a token.** In history A, a caller sends an insert with ID x, a load balancer holds it, and the primary site rejects the retry in async. In history B, nobody has used x.
In both, the primary site is then destroyed, the other is promoted, and the same bytes arrive on a new connection: in A from the load balancer, in B from a new caller.
The promoted site has the same disks and input in both. A needs a refusal, and B an execution. The primary site cannot help either: it receives the same in A as if the retry were the only call,
where an unknown outcome would make every program that repeats those loop throughout an outage. The report of each recovery that may lose writes says so.

**A recovery from a former leader.** Leader L appends entry e, and dies. In history A, the other voters have stored e, and L has acknowledged it without storing its commit index. In history B, none has,
and the next leader rejects the retry. In both, all other replicas are then lost, and L returns with the same disk. A needs e kept, and B dropped. Calling no rejection final while
any node is down would avoid B, and make those programs loop after each node failure. The recovery keeps e, and its report counts the shards with writes above `last_committed_version`.

## Cost

A stream sends the token to its client only when it changes. A write has up to 5 more bytes, and only with a condition or after a forced recovery. Its log entry is unchanged unless the token is outdated.

| Allocations | Before | After |
|---|---|---|
| A put through the Go client and a test server | 28 to 29 | 28 to 29, with or without a condition |
| The same through HTTP | 120 | 120 |
| `BenchmarkPipelinedWrites` | 4 | 4 |
| `BenchmarkReplication`, for 12,000 writes | 76,116 | 76,124 |

Each is one run. The machine was too busy to compare times.
