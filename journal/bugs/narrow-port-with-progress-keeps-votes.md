# A narrow secondary port that made steady progress kept its votes

**Found by** a model-run repetition of the [narrow port case](node-passes-only-heartbeats.md).

**Symptom.** With a port of 10 Mbit/s under 6,000 writes/s, some runs refused up to 1,643 writes as `overloaded`. It was no regression: behind a port of 19 or 21 Mbit/s that is shared
fairly by connection, commit d9278ac, which had passed, refused 13,626 and 12,586 writes.

**Cause.** A leader degraded a peer across the link only after 600 ms without any probe response. Whether TCP paused that long was chance. Otherwise the byte window took the port for a saturated link,
held the delay near 750 ms, and refused writes after a second. The small probes within the node's site passed the port, so it did not fail itself either.

**Fix.** Probes measure what each connection delivers, and nodes announce their busiest punctual connection across the link within their site. If one delivers 25% more than that of the only late peer, the link is
not the cause, and that peer is degraded after a second. For the first 3 s of such a delay, the leader starts no refusals.

| Attempt | Result |
|---|---|
| Compare only the leader's own connections | 12,807 refusals at 21 Mbit/s. A leader's secondary voters are on one node, so that connection is always its busiest |
| Postpone refusals for any single late peer | No refusal, but the rule also applied to a saturated link, where one run had a write p99 of 8.3 s instead of 5.3 s |
| **Compare across the site, and postpone only with that proof** | No refusal, and stalls of at most 1.2 s |

**Elsewhere.** A wrong MTU, a narrow primary port and a FIFO queue failed no write. Fourteen runs on a saturated link, some with one shard, degraded no peer.

**Still open.** Without a busier connection, such a port cannot be told from a saturated link, on which [a change of voters does harm](saturated-link-degrades-peers.md):
`TestKnownIssueNarrowPortOfBusiestConnectionKeepsVotes`.

**Tests.** `TestSecondaryNodeWithFairNarrowPortLosesItsVotes` and `TestWritesBehindSuspectedPeerAreRefusedOnlyAfterSuspicion`.

**Cost.** A few more bytes in each probe within a site, in its existing padding field. An overload that delays only one secondary node is shed up to 3 s later.
