# Slow paths within a site made all its nodes fail themselves

**Found by** a model-run independent test of [the probes](node-passes-only-heartbeats.md), before their release.

**Symptom.** The paths between the primary nodes dropped large packets, while the link was healthy. Every node reported `network-stalled`, writes stalled for 18 s, 2,695 failed, and async started.
Without probes, the same fault failed nothing.

**Cause.** Two reports from a node's own site sufficed, and every node reported all others.

**Fix.** A node needs a report from each site, or two from peers in its site whose other probes there have been in time for 5 s.

| Failed attempt | Result with a narrow port at one primary node |
|---|---|
| Always a report from each site | 45,860 failed writes: the node did not fail itself |
| Compare only within the site, and end the stall beside an unreachable neighbor | 132 failed writes. A narrow site network also started async |

**Elsewhere.** A faulty uplink of one rack fails only that rack's nodes. The rule for a node without any large probe includes the other site while that is reachable.

**Test.** `TestSlowPathsWithinSiteFailNoNode`.

**Cost.** One more heartbeat flag at cluster version 4. With two narrow ports in one site, each node also needs a report from the other site.
