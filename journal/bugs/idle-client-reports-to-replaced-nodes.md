# An idle client reported a state ID only to replaced nodes

**Found by** an independent model-run test of the clients.

**How it showed.** A proxy was idle while both storage nodes of the secondary site were replaced. Its next write was acknowledged in async behind a cut link. The fence then accepted an outdated `--highest-acked-state-id`, and the verdict was `no-data-loss` without that write, in 2 of 2 runs. After one earlier read through the proxy, the fence was refused.

**Cause.** The router took the targets of a report from its shard map, although the same response announced a newer one. It reported each state ID only once, so the new map changed nothing.

**Fix.** The router keeps its latest report. While its map is older than that report's response, each new map sends the report to the nodes that it adds, or that have new addresses.

**Elsewhere.** Requests follow the new map by their retries. A backup or an export refreshes its map while it renews its hold. A node that joins after the response learns the state from the controllers.

**Test.** `TestStateReportReachesNodesThatOutdatedMapLacks`.

**Cost.** No connection unless the map was outdated. A client that loses every node that it knows before the new map arrives cannot inform the new nodes. Go clients and proxies of earlier releases keep the fault until they are upgraded.

## The primary site is lost before the map arrives

A model-run independent test let the acknowledgment through, and not the map. A client without responses now asks for a newer map every 5 s (`TestIdleClientReportsStateToAddedNode`), at the cost of one handshake.
Holding the acknowledgment until the map arrives was rejected: it would fail writes at each switch to async, and a report may not arrive anyway. The operator's evidence stays the basis of the verdict.
