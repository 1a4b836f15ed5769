# One node's wrong MTU across the link kept the cluster out of sync

**Found by** a model-run independent test of the core.

**Symptom.** One primary node's packets above 1,400 bytes were dropped on the link only. Writes stalled for 4.8 s, async started, and every sync-recover relapsed.

**Cause.** The node's heartbeats and its probes within the site passed, so it kept its leaderships. Its silent connections looked like a saturated link.

**Fix.** Such a node sends a padded probe on the connection of the heartbeats. The echo of a later heartbeat proves its loss, and two losses make the two nodes unreachable
for each other. The existing rule for a leader that alone has lost the other site then applies.

| Real processes, one run each, all in sync and without a failed write | Longest stall |
|---|---|
| Primary node, while the leader still prolonged its contact by 400 ms | 1.7 s |
| Primary node | 1.4 s |
| Primary node, with TLS | 0.3 s |
| Secondary node | 0.7 s |

**Elsewhere.** [The controller leader](controller-leader-with-wrong-mtu.md) had the same gap.

**Test.** `TestNodeWithWrongMTUAcrossLinkLosesItsRoles`.

**Cost.** One more byte in a probe, at cluster version 4. A suspecting node exchanges 10 KiB a second with each neighbor across the link.
The node still shows as `up`, like one without any route across the link. Its log names the cause.
