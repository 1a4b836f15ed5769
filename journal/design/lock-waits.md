# Requests that wait for a lock

## Problem

A node's limiter [counted waiters as load](../bugs/lock-waits-shed-unrelated-requests.md), and a waiter [blocked requests that did not need its holder](../bugs/waiting-write-blocks-additions.md).
The limiter was also the only thing that kept the queue of a hot key short.

## Options

Unless a row says otherwise, only the chosen one was built, and the others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Accounting | A waiter leaves the limiter, and counts only for its hard limits | A count of blocked requests in each tick, as for outages. They would still fill both windows and mark the node as saturated |
| A wait in another shard | That shard sends one message after 20 ms | The answer to a poll, which the coordinator omits while other replies arrive |
| The excess of a hot key | Refused once its predicted wait exceeds half of `max_write_stall` | No bound, or a fixed count. The oldest waiter goes first, so each grant would go to a call that is about to expire |
| The code of that refusal | `overloaded` that names the node itself as the leader, for which the Go client does not throttle | A new code, which earlier clients take for an unknown outcome |
| When waiters stop blocking | No holder of the key has ended for a timeout that doubles | The age of the oldest holder, which starves every exclusive request on a link whose commits exceed it. A timeout for each waiter, which the next waiter would start again |
| [Additions near a bound](../bugs/bounded-additions-have-no-queue-limit.md) | They take turns too, and a turn proposes at most twice what the last one has served | The mean interval between two results, which arrive in bursts. A fixed number for each turn, which would cap an account with wide bounds |
| [The backlog of a link drop](../bugs/link-drop-fills-key-queue.md) | Higher limits during and after a stall of the shard's log | Low limits only while the key is stalled, which it also is during a drop. High limits until a write has waited for 5 s, which I built first: at 50,000 additions/s on one key, the passes over the waiters saturated the node, and 56,130 timed out |

The state of a key is one `keyQueue`, to which its waiters point. A pass over the waiters therefore looks each key up once, instead of three times for each waiter.
My first version counted a waiter for the bounds of all its keys. Those for a stalled key then made a free key refuse its own few transactions.

## Results

Real processes on a busy machine, one run each.

| Case | dc4230ee | Now |
|---|---|---|
| Unrelated puts beside 1,000 transactions/s on one key | 4,299 to 4,350 of 6,000 refused | None refused. Of the transactions, 1,856 succeeded, 10,144 were refused and none timed out |
| Unrelated gets beside 500 waiting gets/s | 1,564 of 2,400 refused | None refused |
| Transfers in 20 s beside a waiting write | 17 to 19 | 10,308, the slowest in 0.18 s |
| Settlements beside a blocked one | Timeout | 0.02 s |

Transactions of two puts beside 2,000 unrelated puts, all through one forwarding node, one run each:

| Transactions | Succeeded, before and now | Timed out | Unrelated puts refused |
|---|---|---|---|
| One batch of 10,000 on two keys | 731, 1,566 | 9,269, 495 | 660, 0 |
| 4,000/s for 10 s, each on one of 10 hot keys | 6,717, 10,321 | 55, 0 | 1,456, 0 |
| 4,000/s for 10 s, on random pairs of 20 keys | 868, 663 | 7,415, 1,726 | 1,567, 0 |

In the last row most attempts hold one key while they wait for the other, which probably makes the time of a turn too uneven for the prediction.

60,000 transfers in 10 s took the four nodes 16.3, 17.0 and 16.8 s of CPU time before, and 16.3, 16.4 and 16.6 s with the change, in alternating runs.

## Limits

- Before `upgrade finalize`, a shard reports no wait, so a waiting multi-tag call still counts as load.
- Requests that arrive together, before any of them has met the lock, are all in the log and cannot be refused. Only their deadline and the hard limits bound them.
- A stalled key refuses no multi-tag addition, because only its entry shows whether it must wait. The node's hard limits and the deadline bound those.
- A key's first waiter delays its additions for 100 ms after the last holder that ends.
