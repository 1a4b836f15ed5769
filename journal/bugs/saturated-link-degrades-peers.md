# On a saturated link, probes degraded healthy peers

**Found by** a model-run independent test of [the probes](node-passes-only-heartbeats.md), before their release.

**Symptom.** With a hot key on a link of 25 Mbit/s, the secondary voters changed repeatedly, and two of five runs started async. Without probes, none of five did.

**Cause.** An idle connection counted as proof that the link was healthy. But a link that is shared by connection delays only the busy ones, and each change of voters moved the backlog.

**Fix.** A peer in the other site is degraded only while no response arrives: for 600 ms if it is the only late peer there, and otherwise for 2 s. With 2 s in both cases, a narrow secondary port failed
1,690 writes. With 600 ms in both, the saturated link still degraded three peers.

**Elsewhere.** Such reports fail no node, because that needs one from its own site. Heartbeats have an idle connection to every peer.

**Tests.** `TestUnequalBacklogsOnLinkChangeNoRole`. `TestSecondaryVoterWithBlockedPathAcrossLinkIsReplaced` covers the fault that must still be detected.

**Cost.** A secondary node whose path across the link is slow, but makes steady progress, keeps its votes. A [later fix](narrow-port-with-progress-keeps-votes.md) narrows that.
