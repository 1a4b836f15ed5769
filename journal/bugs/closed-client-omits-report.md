# A client that closed at once informed only replaced nodes

**Found by** an independent model-run test of the clients.

**How it showed.** A Go client was idle while the secondary site's nodes were replaced. It received an async acknowledgment behind a cut link, and was closed. The fence accepted an outdated `--highest-acked-state-id`, and the verdict was `no-data-loss` without that write, in 2 of 2 runs. If the client closed 1 s later, the fence was refused.

**Cause.** `Close` waited for the state report, but canceled the fetch of the shard map that names its targets.

**Fix.** If the response that caused the latest report announced a newer map, `Close` fetches that first.

**Elsewhere.** The commands and the proxy end with the same `Close`. A forwarding node has the cluster's own map.

**Test.** `TestCloseReportsStateToNodeThatOutdatedMapLacks`.

**Cost.** Such a `Close` takes up to 0.5 s longer.
