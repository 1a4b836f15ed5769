# Clients reported state IDs to the primary site

**Found by** a model-run independent test of the clients.

**How it showed.** With the second site of the cluster file as primary, a proxy wrote in async behind a cut link. The fence then accepted an outdated `--highest-acked-state-id`, and the verdict was `no-data-loss` without those writes. Backups read the primary site first.

**Cause.** The shard map had no primary site, so every client took site 0 for it.

**Fix.** `ShardMap.primary_site`. A map can also predate a switchover, so a client omits a site from its report only if the map calls it primary and the response came from it. That rule also gives the right site with servers that lack the field.

**Elsewhere.** The other readers of a decoded shard map are the backup and the router, which use no further field that the map omits. A forwarding node has the whole topology.

**Test.** `TestShardMapHasOnlyWhatClientsNeed` and `TestStateReportReachesEverySiteThatMayBeSecondary`.

**Cost.** One added protobuf field. A client whose first response of a state comes from the secondary site reports to both sites. Go clients and proxies of earlier releases keep the fault until they are upgraded.
