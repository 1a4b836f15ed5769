# Every change of cluster versions 2 to 5

The [changelog](../../CHANGELOG.md) has what users must know and do. This is the full list behind it, with the upgrade steps and the corrections of each release as they were written at the time.

## Unreleased: cluster version 5

### New in version 5

- A transaction may have keys of any tags. `bench --workload transfers` measures such transactions, and examples/ledger uses them instead of an outbox.
- Certificates can be limited to prefixes, have the role `monitor`, and be revoked with `cert revoke`. Earlier binaries refuse the first two.
  The request IDs of a limited certificate must have its prefix or be random UUIDs. Generated IDs start with `_`.
- Backups and exports can be encrypted, and backups stored in S3. `backup run` and `backup prune` have systemd timers, and `TwinkvBackupOverdue` is a new alert.
- Java and Python clients repeat writes and batches safely over HTTP. The examples use them instead of gRPC.
- Scans and exports take an exclusive `end`. The gRPC service of an earlier node or proxy ignores it.
- Once a cluster has had a multi-tag transaction, `dr promote` is consistent by default, a restore or a revert of some keys
  needs `--allow-partial-transactions`, and its backups need the new binary. `dr audit` lists the transactions that a recovery has left partial, and their retries fail with `partly_applied`.
- A transaction can have 10,000 additions instead of 100.
- `make dist` builds Debian packages. The proxy exports the latency and the errors of its requests.

### Changed behavior in version 5

- With TLS, servers write an access log. Its lines with the `outcome` `refused` replace `refused a request`.
- `restore` and `revert` change all shards or none, and their keys are unavailable meanwhile. A conflict leaves every key unchanged, and `conflicts` has one key.
- `export` refuses a snapshot in which a recovery has left one of them in only some shards, unless you pass `--allow-partial-transactions`. After either command, `backup` needs the new binary.
- In every mode, `node remove` of a stopped node needs another reachable and current replica in its site, or `--confirm-data-loss`.
- The recovery and bulk commands refuse until `twinkv upgrade finalize`.
- The status shows missing writes, and `node purge` needs them applied or accepted as lost. After the upgrade, close earlier recoveries with `dr accept-loss`.
  `missing_writes` replaces `export_unneeded`, `exported_stores` and `exported_fingerprints` of `promotion`.
- `dr reconcile apply` adds a dropped addition to a counter that clients have only added to, and skips a transaction whose retry has succeeded.
  Conflicts have a `kind`, and stay in the cluster until `dr conflicts resolve`. The status has `open_conflict_count`, and `dr report` the times and the numbers of restored writes.
- `dr recover` returns once the primary site has a majority of each forced shard, unless it gets `--no-wait`. Its verdict is `no-data-loss` where it can prove that.
- `dr readmit` of a store from an earlier release needs `--confirm-data-loss`.
- `dr rejoin` and `verify` fail without the other site, unless they get `--no-wait` or `--allow-single-site`.
- A cluster of version 1, 2 or 3 upgrades with a full stop, and finalizes itself. Go clients and proxies of those versions are refused.
- From version 4, upgrade the secondary site first. `upgrade finalize --allow-missing-nodes` and `dr promote` finalize without the other site.
- `dr promote --consistent` leaves no `.part-*` files, and no shard waits for its export. It refuses to remove writes from the disks of a cluster below version 4.
- Responses have a recovery token, and writes take `if_recovery_token`. Send it from gRPC and HTTP programs: nodes and proxies no longer
  infer from a connection that the network has delayed a call across a recovery.
- A graceful stop takes at least the new `shutdown_delay`, 3 s by default, during which `/readyz` fails. It first moves its votes to third voters, so a link cut during a rolling restart fails no write.
- On a busy node, third voters no longer copy all data at a link cut. A node collects garbage less often, and may use up to 192 MiB more of its memory budget.
- Each write crosses the link once instead of twice, because the secondary voter passes it to its learner.
- A catch-up ends sooner and costs its sources less CPU. For that, a leader copies the backlog: allow a quarter more disk space for an outage.
- `shard list` also shows the actual `current_leader`, `voters`, `learners` and `log_only_members`.
- A node with a full disk withdraws if its site can replace it, and has the new health `disk-full`. Rebalancing respects disk space and rack sizes.
- A new cluster has `async_after = "3.25s"` instead of 4 s. A stop time proves `no-data-loss` for that much less time after the last contact. Existing clusters keep their value.

### Corrected in version 5

- Additions that a consistent promotion has removed, or whose log entries are gone, return as deltas too.
- A resolved `restore` that a second promotion drops is complete again after `apply`, for `export` and `backup verify`.
- A removed `revert` from cluster version 3 returns whole, however old it is.
- A disk that an empty directory has replaced outside sync remains a source for a promotion until the next sync state. `dr coverage` has `earlier_disk_nodes`.
- A cluster whose nodes are short of CPU loses less throughput after a link cut. A busy node moves its heap to huge pages, and gets cost less CPU.
- Flushes, merges, the applies of followers and a catch-up yield to writes. On nodes that are short of CPU or disk bandwidth, a catch-up takes longer instead of delaying them.
- A switchover changes the primary site only once both sites know of it, so a later `dr fence` asks for `--confirm-no-promotion`.
- `dr promote` accepts a true `--primary-stopped-at` if only the surviving controllers have heard that a switchover changed the primary site.
- A slow or failed name server delays only the first connection to a name.
- `dr recover-controllers` replaces lost controllers while writes continue, and a restarted node rejoins without their quorum.
  The record of missing writes outlasts them, and names `dr reconcile removed`.
- Nodes that hung while `dr recover` retired them serve nothing when they resume, even if they reach only each other.
- A shard that resumes from a late node waits up to 5 s for a second disk. An empty directory waits while the other replica of its site catches up.
- A short link outage starts no async state while the controllers withhold leases.
- A server whose gRPC or HTTP listener fails exits, instead of running without it.
- `history` no longer says "new disk" for a node that kept its disk. Its events have typed fields, such as `action`.
- A third voter that restarts still copies the data at once if `dr recover` could not use its log. Shards without a due key no longer delay the expiry of others.
- `dr reconcile apply` puts a transaction of any size back whole or not at all, also without held writes, and `partly_applied` is gone. Repeat an
  interrupted run of an earlier release after `upgrade finalize`. Exports have the new field `previous`.
- The retry of a write that a dropped and reapplied `revert` removed executes again, instead of failing with `partly_reverted`.
- After a second promotion, the earlier export returns once the later one is applied, and the status records that.
- `import`, `restore`, `revert` and `dr reconcile apply` notice a recovery without a controller. `backup verify` finds a revert that was interrupted between shards.
- `import`, `restore`, `revert` and `dr reconcile apply` notice a recovery without a controller.
- In a promoted site, rejections are final again after `node remove`. `dr import` of a minority lists the unproven writes of a removed node instead of applying them.
- The first write with a request ID on a connection that was idle during a promotion no longer fails as `unavailable`.
- The shards keep the writes that a consistent promotion removes. `dr reconcile removed` replaces a lost export.
- A removed replica keeps its data until its site has another copy. An interrupted `dr import` deletes nothing.
- A forced or imported shard with one primary replica gets a second voter in that site, so it survives a link cut. If a salvaged import finds no free node for that, the shard refuses writes until a second disk stores them.
- `salvage` and `dr import` keep a key that only a lagging replica can read, also if it was among the last writes of that replica.
- Snapshot reads, exports and backups find secondary replicas that have left their layout.
- A restarted secondary node with an empty learner no longer prevents a consistent promotion.
- A switchover first tests the routes across the link, and each step has a deadline. A stalled one no longer keeps the cluster in async.
- The loss of both primary replicas of a shard, one after the other, no longer starts async.
- Hung nodes that `dr recover` has retired stop serving when they resume and reach another node.
- Repaired secondary nodes no longer count against sync or a promotion. `dr fence --dead-nodes` promotes a minority.
- `dr import` counts the store of a stopped third voter towards a shard's majority.
- A rejoin repeats the `node add` and `node remove` commands that a promotion had missed.
- The controllers store a promotion's plan of any size.
- `dr readmit` relies on a table of stores, and an unreadable store no longer blocks the others.
- The status is degraded while two replicas of a shard share a rack. The certificate metric covers the whole chain.
- Servers and proxies dump no core. A transport error of a device quarantines no intact store.
- An invalid workload file exits with 2, and a promotion does not fire `TwinkvModeFlapping`.

## Cluster version 4

### Upgrade from cluster version 3

Cluster version 3 is commit eb74a1b. Upgrade it node by node, under load. From version 2, also follow
those steps.

1. Take a backup. Install the new binary on the operators' machines in both sites, and wherever `backup`, `restore` or `revert` runs.
2. Run the new `config check`. A file with over 16 controllers or a `max_write_stall` above 30 days no longer loads, nor does a `ca.crt` with a malformed certificate.
3. Install the new systemd units and alert rules. Under another supervisor, set `GOTRACEBACK=crash`. `RUNTIME_DIRECTORY` must support hard links, as tmpfs does.
4. Restart one machine at a time with the new binary, the primary site first, and then the arbiter. No store is converted. Run no `restore` or `revert` meanwhile.
5. Run `twinkv upgrade finalize`. Until then a process returns to the earlier binary by a restart.
6. Upgrade the proxies and Go clients. Earlier ones report state IDs to the wrong site while the second site is primary, and their rejections are not always final.
   Replace every proxy and command of version 2 before applications send a `ttl`.

Corrections marked **(4)** start with step 5. Until then, promote with `--hold-writes`, and take a full backup after `dr recover` or `dr import`.

### What earlier releases may have damaged

| If this happened under an earlier release | Do this |
|---|---|
| A backup chain spans a `dr recover`, a `dr import`, or a start from copied disks | Take a new full backup. The incremental ones may lack writes although they verify |
| `dr recover` or `dr import` | It may have dropped more than it reported. Read the `quarantine-TIME` directories with `twinkv inspect` before a purge, and import no store that it retired |
| Either one shortly before or after a promotion | Export the old disks again, and compare the exports |
| `dr promote --consistent` during a switchover | Apply its export with `dr reconcile apply` |
| `no-data-loss` while the second site was primary, or after a node's removal, damaged replicas, a copied directory, a corrected fence or an `apply` behind a cut link | Run `dr reconcile` on the old disks |
| `dr reconcile apply` without held writes | Check the application's invariants. Earlier exports lack conditions, so export again or apply them with held writes |
| An interrupted `apply` | Run it again with the same files |
| A promotion out of async, a restore beside clients, a salvage, or a node or proxy that hung until over 10 minutes after a write | Compare that period with the application's records: a rejected write or a retry may have been applied |
| A salvage after read errors | Compare its listing with a backup, and write intact keys again |
| `import` without `--overwrite`, or through a promotion | Import the file again, and review the conflicts |
| `restore --prefix` without `--overwrite`, or `revert --prefix` across another restore or revert | Check the invariants between the keys of each tag |
| A promotion during a drain or a repair of secondary nodes | Run `dr reconcile` on the old disks: the report may have called lost sync writes retained |
| A promotion dropped a restore | Discard the versions that applications stored before it |
| A salvaged counter, or a `ttl` that passed a proxy, backup or export of version 2 | Scan for keys without `expires_at`, and write them again |

### Changed behavior in version 4

Clients:

- A command that succeeded but could not print its result exits with 7, instead of 1 or SIGPIPE.
- A call with your own request ID fails as `unavailable` if a promotion or a `dr recover` takes place during it, or while its connection is idle.
  So can any write of an earlier release's client or proxy, for up to 90% of `max_write_stall` afterwards. After a leader change during an outage of the other site, its
  rejection has `outcome-unknown` until that site has caught up. So it has before a rejoin, while a member that missed the election is down.
- After a salvage that lost request IDs, writes with an ID in the lost ranges fail as `partly_reverted` for 20 minutes. That can be every client write of the shard.
  Before `upgrade finalize`, `salvage` and `dr import` refuse such a shard for that time, and those of an earlier release can drop no records.
- A shard stores request IDs twice as long, for up to 33 minutes. Before `upgrade finalize`, the time of a transaction in a `dr reconcile` export can be a minute early.
- A batch has at most 850,000 elements, and is refused as `overloaded` if it does not fit in buffer memory.
- A node closes a Go client's connection after 163 s without a request, and the client reconnects. A request lasts at most 3 minutes, whatever `max_write_stall` is.
- A read that requires both sites, of a snapshot that only one site holds, fails as `secondary_unavailable` instead of `unavailable`.
- In the Go client, `Options.ConnectTimeout`, `Client.GetMaxTimeout` and `Error.Replayed` are new. So is `replayed` in the gRPC `Error`.
- Clients refuse a server whose certificate names another cluster or role. A plaintext client or command needs `allow_plaintext` if the nodes advertise addresses other than loopback.
- `import` exits with 5 for an equal value with another expiry, and fails after a promotion. It, `restore`, `revert` and `apply` fail after a forced recovery or a salvage during their writes.

Recovery:

- While the secondary site is unreachable, a restart of most controllers, or of all primary storage nodes, needs `dr confirm-no-promotion`.
  No node restarts there while the arbiter is fenced.
- During a switchover, `dr fence` needs `--confirm-no-promotion CLUSTER_NAME` unless it reaches both sites. Add it to scripts once that is known to be true.
  `dr fence`, `promote`, `recover` and `import` refuse nodes that have observed a later generation. If each site was promoted, the earlier one fences itself.
- `dr fence` and `dr promote` need `--confirm-data-loss` if only an outdated replica of a shard runs. `dr coverage` counts such shards.
- `dr promote --consistent` refuses during a switchover.
- A promotion of disks that may be old copies skips a million state IDs, so that it reuses none, and reports them as `skipped_state_ids` **(4)**.
- Unavailable shards resume by themselves only once every node that missed the promotion is back or removed, and their stores are intact. Otherwise run `dr readmit` or `dr import`.
  `dr readmit` refuses until every such node that runs has read its earlier store and reaches the controllers. While such a shard is unavailable, `node remove` of those nodes needs `--confirm-data-loss`.
- A node that missed a promotion offers its store from before it, even if it has quarantined another store since.
  Only `dr import` continues a shard whose offered store may have been replaced before the promotion, or no longer has the granted log.
- `node drain` waits for a node's unfinished import, and `node remove` refuses that node.
- A node records each store after its first in an empty file `admitted-*` of its data directory, so that `dr readmit` refuses a replaced store even if its successor is deleted.
- `dr import` refuses a log that changes during the command, and no longer waits for a node whose quarantined store has been deleted.
- The controllers refuse a `dr readmit` of an earlier release, which does not check which nodes are running.
- Controllers on empty directories do not take over a promoted site that has had a controller leader.
- `dr recover` needs `--confirm-data-loss` to delete a running third voter's entries that connect to no surviving replica.
- Under the manual policy, the summary of `dr recover` and `dr import` names `dr force-async`, which their shards may wait for.
- A repeated `dr recover` or `dr import` also lists the shards of its earlier runs **(4)**. A script must test the exit code, not an empty `shards`.
- Nodes refuse an earlier release's `dr fence`, `dr promote`, `dr recover`, `dr import`, `dr reconcile`, `dr coverage`, `dr report`, `restore`, `revert` and `salvage` before any change **(4)**.
  Its `backup` fails at a key with a `ttl`, and it calls a backup with restored request IDs damaged.
- `node purge` needs `--confirm-data-loss` for a store from before a `dr import`, one that was replaced before the last promotion, or any from before a promotion by earlier controllers. `node remove` does not end the wait for an unreachable node's lease.
- `dr reconcile` exits with 1 if a shard is unavailable. Its exports can have lines with `condition_key` and no `key`, which earlier releases cannot apply. Below version 4, `apply` needs held writes for them, and for a transaction that depends on the value of one key and deletes another without requiring it. It also needs them in a cluster whose versions a restore has raised, where it could overwrite a later write that had expired.
- `apply` has the new conflicts `key_in_condition`, `partly_applied`, `progress_lost` and `export_outdated`. It, `import`, `restore` and `revert` print `highest_state_id`: include that in `--highest-acked-state-id`.
- Without held writes, `apply` refuses a transaction whose conditions are missing, as in an earlier release's export. Export again, or pass `--ignore-missing-conditions`.
- Repaired secondary nodes no longer count against sync or a promotion. `dr fence --dead-nodes` promotes a minority.
- `dr import` counts the store of a stopped third voter towards a shard's majority.
- A rejoin repeats the `node add` and `node remove` commands that a promotion had missed.
- The controllers store a promotion's plan, so `dr report`, `dr reconcile`, an interrupted removal and the checks of `apply` outlast the promoted disks **(4)**.
- After an export to a pipe, disks can rejoin, but `node purge` needs an export to a regular file, or `--confirm-data-loss`.
- `dr resume-writes` refuses after an interrupted `apply`, or while an available shard has no leader, unless `--confirm-data-loss`.

Operations:

- Restoring another cluster's backup into a cluster that holds keys needs sync mode, or `--allow-async`. Earlier binaries refuse a backup that was restored in that way.
- `revert --prefix` by more than 10 minutes refuses a tag with changes on both sides of the prefix, unless `--allow-partial-transactions`.
- `revert`, `restore` and `backup verify` refuse a time between the parts of a reapplied transaction.
- A `revert` that a disaster interrupted can be finished after the promotion. It lists the shards that lacked its time as `skipped_shards`.
- An incremental backup copies every shard whole, and restores no time between the two backups, if its base was taken before `upgrade finalize` or with an earlier command.
- An `export` keeps its snapshot beyond an age of 48 hours only with the operator role.
- A backup with a snapshot inside a large `apply` has format version 4, which earlier releases refuse.
- `backup` refuses for up to 20 minutes after a salvage that lost request IDs. Below version 4, `salvage` itself refuses while those IDs can be retried.
- `salvage` refuses a shard that shares an unreadable range with a refused shard, instead of stopping it.
- A `backup`, `restore` or `revert` whose last audit event is missing warns, and exits with 0. `backup` refuses a directory with subdirectories.
- The status is degraded while any replica is unreachable, behind or being copied, also during a drain. Outside sync, `lagging_shard_count` includes unavailable shards. After a cold start behind a cut link, its advice names `dr confirm-no-promotion`.
  `unprotected_shard_count` includes those that the secondary site's loss would stop. A node's health can be `network-stalled`. An unmeasured round trip is NaN.
- `upgrade finalize` exits with 3 if the secondary site has not stored the version within 10 s, and so does `node remove` of a controller that still votes. Repeat the command.
- Below 2.5 reserves of free space, a node fills no empty replica, and ends the backup reads, transfers and verifications that retain replaced data.
- A node refuses writes as `overloaded` by their size too, and once they have waited half of `max_write_stall` to start. The cluster stays in sync-recover while the writes exceed the link.
- After a short cut of a busy link, writes can stall for 8 s instead of 5.5 s before async starts.
- A restart does not clear `replica-damaged`.
- A switchover is refused while a node lacks most of its peers across the link, for example through a wrong MTU.
- A switchover is canceled if most nodes of a site hold no lease after 20 s.
- A switchover does not end while a failed node leaves the majority of a shard in the old primary site.
- The status of a restarted primary site is `stale` until a promotion is ruled out.

### Corrected in version 4

Each file in `journal/bugs` describes one bug, its test and the cost of its fix. The known issues are the exceptions to this table.

| Area | Correction |
|---|---|
| `dr recover`, `dr import` | They require a rejoined site's answer, count no superseded or rolled-back store, keep a third voter's entries that connect to a replica (it now stores the log of an outage, within `max_archive_size`, or else copies the data), reuse no version, expire earlier snapshots, report after a failure, and work with 100,000 shards. A shard's configuration records each recovery **(4)** |
| Promotion | No outdated replica resumes a shard, no shard is imported twice, and a restarted old primary acknowledges nothing. `dr fence` counts a node with a hung disk as missing |
| Verdict | No false `no-data-loss` after a removal, damage, an erased replica, a copied directory or a corrected fence. A client that was idle while secondary nodes were replaced reports state IDs to the new ones. No needless `possible-data-loss` after a removal, a restart, a repeated fence, or a canceled maintenance **(4)**. `retained_versions` is exact **(4)** |
| `dr reconcile` | It exports or names the writes across forced recoveries and from stale disks, and proves them from one disk. An export counts only once it is synced |
| `apply` | It respects conditions on keys that a transaction does not write, also in merged transactions **(4)**. It lists the single transactions of a merged one that had a conflict, and keeps the request record of a reverted write **(4)**. A dropped revert returns whole in a shard, or not at all **(4)**. A transaction in the exports of two promotions returns once; before `upgrade finalize`, the later export can list it as `earlier_export`. The earlier export respects the deletes and conditions that the later one has put back. Expirations, large transactions, replaced disks, an undone revert and the extra keys of a restore cause no false refusal |
| `node purge`, `drain`, `rebuild`, `remove` | None passes while a shard or the controller quorum needs the node or its store |
| Last secondary copy | In a drain or a repair, an unreachable replica stays until its site has a current successor. Before, it deleted itself on its return, even as the last secondary copy of sync writes, which a promotion could then report as retained. `dr recover`, and `dr import` of an intact store, keep the best secondary replica as a member |
| Restore, revert, import | They split no transaction, keep a concurrent delete and a key's expiry, and lower no version. A backup from after many prefix restores no longer hangs its restore. A restore detects every concurrent retry **(4)** |
| Backup | `backup`, `restore` and `revert` find a shard whose new nodes are still copying it. A `restore` or `revert` that starts without a controller leader still protects its keys from a later `apply` **(4)**. `backup verify` checks all files of a snapshot with an unfinished restore |
| Snapshots | `as_of` skips no requested snapshot after a crash of the leader of shard 0, and selects the same one after a second crash or a promotion. Creating one honors `Twinkv-Require-Both-Sites` and `WithBothSites`, also during a switchover. Refused snapshot reads do not delay the writes of their client |
| Request IDs | A `not-applied` rejection is final. No retry applies twice after a long pause of a node, or after a salvage **(4)**. After a restore of some of its keys, a retry gets the result of the execution that most keys have |
| Storage | A transient read error is no damage, and a failed listing hides no store. A salvage keeps the keys that a dry run of `apply` named. A repair keeps the archive. A node starts with an unreadable log sector, a gradually filled disk or few descriptors. It survives a briefly full disk, and reclaims space beside damaged keys. The scrub finds zeroed sectors, and reused segments keep no deleted value |
| Expiry | It continues across leader changes, and a salvaged counter keeps it |
| Availability | A node or controller leader whose heartbeats pass while its data does not, even if only across the link, is failed over **(4)**. Clients find a third voter that leads. Snapshots continue while two primary nodes cannot reach each other **(4)**. A switchover ends despite slow or lost nodes. A blocked shard serves the keys that no waiting write changes. A returning learner replaces a lost voter in sync **(4)**. Snapshot reads avoid a hung disk, and fail for a token that is later than the copied disks of the cluster |
| Disk space and load | Backups, transfers, archives and rebuilds yield before puts fail. Large writes start no async, nor does a short cut or a failed node on a busy link, or the creation of many shards on a slow one. A recovery marker waits for the backlog, and a blocked shard sheds no writes of others |
| Crashes and memory | Long audit logs, node ID 65535 and ordered scans cause no panic, and systemd restarts a crashed process. Canceled, oversized and unread calls stay within the memory budget. A batch has 512 gets in flight, and fetches no more once it is canceled or has read 32 MiB |
| Status | Sync, protection, `/readyz` and the advice after a promotion claim no more than is true. A converting node answers 503 instead of 404 |
| Deadlines | One deadline covers a read with `as_of`, and running clients follow `max_write_stall`. A short cut of a congested link stalls no write beyond its deadline |
| Security | A dialer checks its peer's role and cluster. Unusable TLS files are not loaded. The audit log names verified certificates, and has direct copies and imports of shards **(4)**. Nodes log every role refusal |

## Cluster version 3

### Upgrade from cluster version 2

Cluster version 2 is commit 1cd1ebb. Upgrade it node by node, under load.

1. Check that each storage node has free space of 1.1 times its uncompressed store, and take a backup.
2. A node converts its store at its first start, in about 8 s for each GB. Raise `repair_after` above that time.
3. Install the new binary on the operators' machines. Then restart one machine at a time with it, the primary site first.
4. Run `twinkv upgrade finalize`. Until then a node can return to the earlier binary, by a rebuild.
5. Restore `repair_after`.

Until step 4, upgraded nodes refuse requests that require both sites outside sync mode. The new `dr promote --consistent` then succeeds only if a snapshot of
async mode is complete, and a storage node of the lost site had the new binary.

Two corrections also start only with step 4: that for a rollback which erases a change of voters, and that for a removed node whose shard's leader
hears no controller. Until then these faults are as likely as in version 2, so restore no disk from a copy.

### Changed behavior

- A get on a connection with more than eight writes for each read may wait up to 5 ms longer. Use a separate Go client for reads that must not.
- The cluster version rises only by `twinkv upgrade finalize`, also after a full stop from version 1.
- `store/wal/` holds values and can be most of a store. Never delete a file there. A node keeps about five files open for each GB.
- `cache_size` no longer includes a block cache. Reads use the page cache, so leave memory free for it.
- `level0_sublevel_count` is the number of runs that a lookup may have to test.
- After a restore or a revert, the retry of a removed write executes again. That of a partly removed one fails with the new code `partly_reverted`, which earlier Go clients report as `request_id_reused`.
- `restore` and `revert` refuse a change that may split transactions. Add `--allow-partial-transactions` to a script that needs the earlier behavior.
- `restore` and `revert` need cluster version 3, so finish the upgrade first. Upgrade the operators' binaries too: backups now have format version 3, which earlier ones refuse.
- `backup verify` checks a whole chain. Pass the earlier backups too, unless they are beside the incremental one.
- `backup` refuses a bare word such as `status` or `show` as its directory. Write `./status`.
- Behind a cut link, `single_site_write_count` is `null` and its metric is `+Inf`, because unreachable disks may be lost. Read the writes that have not crossed the link from `unreplicated_write_count` or `twinkv_cluster_unreplicated_writes`.
- `dr rejoin`, `dr switchover`, `dr force-async`, `node drain` and `maintenance` fail once a fault has prevented all progress for 30 s. The work stays pending; repeat the command to wait longer.
- After `dr promote --consistent`, `removal.key_count` counts a key once for each exported transaction. It and `byte_count` omit most of each large shard; the dry run counts everything.
- `dr promote --consistent` and `--dry-run` read removed writes only from nodes of their own release. During an upgrade, first restart the surviving nodes with the new binary.
- `dr promote --consistent` fails and promotes nothing unless the result is consistent, also with `--hold-writes`. `removal.protected_shard_count` is gone.
  A consistent report may have `consistent_before_state_id` instead of `snapshot`. After a reboot of most secondary machines, a removal needs `--confirm-disks-intact`.
- Outside sync mode, a request that requires both sites waits up to 2 s for the floor, so raise shorter timeouts. It fails with
  `secondary_unavailable` while any shard is over 3 s behind in the secondary site, or has no leader. It no longer prevents a consistent promotion.
- `dr reconcile` exits with code 1 if it cannot prove a write. `apply` lists such writes as conflicts, and has new conflict reasons. In a file of version 2, the shards without a log are unproven: export them again.
- Under cluster version 2, `dr reconcile apply` needs held writes for transactions with a condition or an addition. Without them, finish the upgrade first; such transactions are then `possibly_rejected` conflicts in shards that clients have written since.
- The Go client, and so a proxy, refuses reads beyond 30,000 in flight at one node as `overloaded`. It also refuses an ordered scan that would wait over 2 s for others.
- `bench --interface http` opens at most 2,048 connections. `--connections` changes that.

### New

- A new storage engine writes each value once. A deleted value leaves every file within a stated time, also on an idle cluster.
- `node purge` deletes quarantined stores, and `node rebuild` replaces a store. `notices` in the status name such stores, and the processes that an upgrade has left out.
- Key expiry: a `ttl` on every interface, and `expires_at` in gets, scans and exports. Earlier Go clients read such keys without that field.
- The `bench` workloads `payment-retention` and `payment-expiry`, with `--retained-records` and `--ttl`.
- `dr reconcile apply` accepts the exports of the promotion before the last, and streams transactions of any size.
- `backup list`, `backup --snapshot` and `restore --overwrite --delete-extra-keys`.
- Each step of the disaster runbook prints the next command on stderr.

### Corrected

- In async mode a busy primary node no longer delays the writes that its partners lead.
- A slow node that has recovered no longer delays the detection of the next slow or silent node for minutes. A new leader commits up to 40 ms earlier.
- After a switchover, a request that required both sites could be acknowledged outside sync mode without a copy in the primary site.
- The report of a promotion did not name the missing members of a shard that continued from an outdated replica, or those that had joined it in async mode.
- A damaged replica that had missed a change of members could wait for ever for a copy, and keep its shard unavailable after a promotion.
- A damaged replica trimmed its archive at `max_archive_size`, although a lagging intact replica had no other source for those writes.
- A third voter that was added during a switchover could be recorded in the wrong site, so that one site could satisfy the two-site rule. An upgraded leader corrects that. Finish any switchover before the upgrade.
- A node whose rollback had erased a change of voters could help to elect a log without committed entries, or follow a deposed leader. The correction starts with `upgrade finalize`.
- After a rollback, a new leader could add writes to a published snapshot.
- A node with a corrupt copy of an unavailable shard could block `dr import` from intact disks.
- `dr import` failed if every copy of a shard was damaged. It now combines them, and the status names it after a failed import.
- `dr reconcile` ignored the write-ahead log of a store whose applied state did not open.
- A second promotion could bring back the writes that a consistent promotion had removed, from a replica that was copied just before their removal.
- A removed node that reached no controller could become a voter, or count for the next `node remove`, so a shard could lose its majority.
- `disk-unverified` was missing for a rebooted node that withheld its vote before it knew that it was a voter.
- A node with a full disk never caught up, even if its backlog fit. It now pulls what fits, or raises `catch-up-blocked`.
- A mode switch, a short pause of a node or the loss of a site made Go clients open so many connections that requests timed out. Rebuild applications with this client.
- Many concurrent ordered scans made each other time out.
- A refused gRPC request stayed charged to the buffer memory while a client stream was open on its connection.
- `dr promote --consistent` could keep a write without an earlier one and exit 0, after a link cut or with a missing node. It now returns to the end of sync mode if no later snapshot is complete.
- `dr reconcile` could export the puts of a transaction without its deletes, and ignored the logs of third voters.
- `dr reconcile apply` executed a transaction whose retry had been rejected, once that request ID had expired. It also refused every export of a restored cluster, and stopped at an unavailable shard.
- A consistent promotion took quadratic time, needed five times a shard's restored data in memory, and crashed above 4 GiB. Other shards no longer wait for a large one.
- `dr reconcile apply` could execute a write that had never committed if a majority of the disks was missing, recreate a key that a retained transaction had deleted,
  and put back the request IDs of a `restore` without their writes.
- `dr reconcile apply` refused the writes that followed a dropped `revert`, and repeated writes of a backup that was restored since the promotion. From cluster version 4 on, it reapplies a finished revert, and lists the latter as `key_restored`.
- `backup`, `restore` and `revert` failed if the first endpoint had an outdated shard map. A `restore` or `revert` that failed because writes were held made the next backup fail `backup verify`.
- One conflict in `dr reconcile apply` stopped all removed writes of a shard.
- After `restore --prefix`, `restore --overwrite` or `revert`, a retry could be acknowledged although its write was absent.
- An incremental backup with an expired base omitted the values that `dr reconcile apply` had restored. `backup verify` now detects such a backup; take a full one.
- A refused or killed backup broke `restore DIRECTORY/*`, and `backup list` wrote a backup to `./list`.
- An export lost its snapshot after `history_retention`, and a backup could lose it in a rolling restart.
- `twinkv salvage` discarded keys that another damaged replica could read, and a retry of a lost write was still acknowledged. It now combines all replicas, and
  such a retry fails with `partly_reverted`. It needs the new binary on the operator's machine, and cluster version 3.
- A consistent promotion could remove a value that a snapshot read with both sites had returned.
- Restarted secondary nodes served no snapshot without the primary site. `secondary_snapshot` was then absent, and was stale during a catch-up.
- A node could discard a partly readable key range while no other intact replica was reachable.
- The controller leader could change when the link healed, which delayed the return to sync mode.
- A process pause or a hung disk during a log write could delay a later election by minutes.
- A shard could stay blocked in sync if its secondary voter failed while a replica was being added.
- A link drop of 3 s could start async mode after the link was back. Blocked shards now get 1.5 s more if the secondary site has returned.
- Checkpoints during an outage, and the start of a catch-up, raised the write latency. Each node now schedules that work by the latency of its own writes.
  `budget_bytes_per_second` therefore no longer falls when writes are slow.
- Catch-up could fail to finish under bursts of large writes above the link budget, or while the primary nodes were near their peak.
- Nodes with different topology versions could pass a leadership back and forth.
- A read at a snapshot could crash a node after a flush that held only range deletions.
- `dr rejoin` could fail with `the server is stopping`, waited for the repair of a dead node, and `dr switchover` directly after it could be refused.
- The status advised `dr import` after a successful promotion, and showed unavailable shards during a rolling restart. The dashboard showed an old verdict above the current headline, and counted reserved blocks as used.
- An open gRPC stream, such as a health watch, retained buffer memory. A new HTTP connection had 5 s for its first request instead of 10 s.

## Cluster version 2

### Upgrade from cluster version 1

Cluster version 1 is commit dd09ec1, and this release is cluster version 2. They cannot run together, so this upgrade needs a full stop.
Data directories, backups and Go clients of version 1 keep working. The old binary refuses a data directory that the new one has opened, so only the backup of step 2 allows a downgrade.

1. Adapt applications and scripts to the breaking changes.
2. Wait until `twinkv status` shows `sync` with every node up, and take a backup with the old binary.
3. Stop every storage node and controller in both sites.
4. Replace the binary everywhere, also on the operators' machines. Install the new units from `deploy/systemd/`, and run `systemctl daemon-reload`.
5. Start every process, and wait until `twinkv status` shows `sync` and cluster version 2.
6. Install the new `deploy/prometheus/alerts.yml`. Take a full backup, because one of version 1 cannot start an incremental chain.

The cluster keeps its `scatter_width`, whose default was 1 and is now 4. For a faster repair, spread its replicas after the upgrade.

### Breaking changes

Applications:

- A transaction whose keys have different tags always fails as `invalid`, even if they share a shard. Give them one tag, or use a batch.
- A scan without a `{tag}` is in key order, and each page visits every shard. Set `unordered` for the earlier order and cost, or to continue an earlier cursor.
- Outside sync mode, `both_sites` is true only for a write that required both sites, or that such a request covered.
- A nearly full disk refuses puts with `disk_full`. Go clients of version 1 report that code and `writes_held` as a timeout.
- The Go client's `WriteResult` has a slice, so compare its fields instead of using `==`. `Options.GetTLSConfig` is called every 2 s per connection.
- The protobuf files set `java_package`. Existing stubs keep working; after generating new ones, import from `com.github.puvela.twinkv.v1`.

Nodes and monitoring:

- Replaced and deleted values stay on disk for `history_retention`, by default one hour, unless the disk fills. Plan for that space, or lower the setting.
- A rebooted node votes only with proof that its disk is current; `node trust-disk` waives the wait. The new systemd unit keeps that proof across restarts.
- Outside sync mode a dead primary node is repaired after 35 s. On SIGTERM a node waits up to 10 s while a shard needs it for its majority.
- `single_site_write_count` is `null` if unknown (a pointer in Go, `+Inf` as a metric). A stale status has no state ID, history or measurement: scripts must accept `null`.
- `/readyz` fails on a storage node that reaches no serving shard, and on a controller without a leader.

Disaster recovery:

- `dr fence` and `dr promote` refuse to leave a shard without a replica, and `node remove` and `RetireNodes` to take a majority, unless `--confirm-data-loss CLUSTER_NAME` is given.
- After `possible-data-loss`, a disk rejoins only once it is exported. Run `dr reconcile` before `dr rejoin`, or pass `--confirm-data-loss`.
- A shard whose nodes missed a promotion resumes when they return. `dr readmit` is needed only if one of them is lost; it needs no export, and prints `changed` and `detail`.
- In the promotion report, use `retained_versions` instead of `last_retained_version`, which is null for an unavailable shard. Check `later_states_possibly_missing` beside `possibly_missing_state_ids`.
- A secondary node that rebooted after the primary's loss prevents `no-data-loss`, unless `dr promote --confirm-disks-intact` attests its disk.

Backups:

- `restore` needs the new binary and the operator role. It records itself in the full backup's directory: pass `--no-record` if that is read-only.
- `backup` and `restore` appear in `history`, so they need a controller leader. A backup starts only while every shard has a leader.
- `backup` yields to the writes of clients, and so takes longer under load. Pass `--unthrottled` for its full speed.

### Added

- Snapshots: gets and scans can read all shards at one instant or a past time, also in the secondary site.
- Counters: a write of a transaction can `add` to an integer, within bounds.
- A get, scan or batch can require both sites, on every interface.
- A scan takes a start key. `export` and `import` copy keys as JSON Lines.
- The CLI prints long tables, such as those of `twinkv scan`, about three times as fast.
- `twinkv proxy` gives gRPC and HTTP callers the Go client's routing, failover and deadlines. The Go client builds for macOS and Windows.
- A backup is one snapshot, holds request IDs, and can be incremental. `restore` takes a time and a prefix, and `revert` returns keys to a past time in place.
- An arbiter or the manual async policy proves a promotion's verdict without evidence. The report has a `basis`.
- Consistent promotion returns to a snapshot and can hold writes. `dr reconcile apply` puts exported writes back; exports of version 1 must be repeated first.
- Temporary third voters let a single site survive a node failure and a rolling restart.
- `dr rejoin` transfers only what changed. `dr coverage` shows each site's shards. `dr import` continues shards from any stopped or quarantined store, and `dr recover` accepts removed nodes.
- A scrub finds damage, which is repaired shard by shard. `salvage` and `inspect --read-key` handle a shard without an intact replica.
- The status has a headline, advice, alarms, a link state, counts of shards at risk, and a continuous check that the secondary site could be promoted.
- `twinkv top` and the dashboard show the hottest shards and keys, shard sizes and disk use.
- A cluster version lets later releases upgrade node by node. A process that starts at new addresses is recorded there, and the order of `sites` no longer matters.
- `bench` has `--interface`, `--preload` and the workload `payment-lifecycle`. `dev disk` rolls back and corrupts data directories. `chaos` has more scenarios, so a seed gives another schedule.

### Fixed

Wrong answers:

- Nodes, controllers and Go clients refute wrong fencing evidence, and a stop time counts only within the measured clock offsets. Later evidence amends a report that it disproves.
- Neither a secondary node that has long been down nor a site lost during a switchover prevents `no-data-loss`.
- `restore` keeps request IDs, and continues above the versions of the source cluster. A leader's clock that jumps repeatedly no longer expires request IDs early.
- An HTTP `GET` no longer ignores `Twinkv-Require-Both-Sites`.
- A withdrawn or expired certificate ends every connection with its holder, whichever side dialed.
- The status shows lost replicas and a faulty link, and its percentiles cover all writes.
- A refused operator command no longer runs again when its node resends it.

Lost data and outages:

- An empty data directory no longer replaces a disk that a shard or the controllers need. A rolled-back controller no longer overwrites a committed change that storage nodes know.
- A process refuses the volume of another process or cluster, exits when its directory is deleted, and cannot be evicted by a second process with its name.
- A node restarts on a full disk. Deletes, overwrites and trimmed archives free their space without further writes.
- `inspect` and `dr reconcile` read what is intact in a damaged store.
- A change of nodes, disks or controllers just before a disaster no longer blocks the promoted site.
- A rejoin reaches sync although one of its first nodes fails. `dr rejoin` no longer returns at once if the site has only just been started.
- A learner replaces a failed secondary voter even while another change of voters is pending.
- A switchover with an unreachable controller no longer leaves two controller voters, which tolerated no disk loss.
- Catch-up finishes with large entries on a slow link, when a snapshot outlasts the archive, and while writes exceed the link budget but not the link.
- A shard with tens of MB/s of writes stays within the memory budget. Idle client connections no longer exhaust the descriptors.

Latency and throughput (measurements):

- A busy node replicates writes on all its cores, and runs at least four threads unless `GOMAXPROCS` is set. `make build` uses no cgo and a CPU profile.
- A silent node is replaced after 310 ms instead of 600 ms, and a slow node gives up its leaderships. Overload no longer makes nodes report a stalled disk.
- Leadership no longer returns to a node while a link outage blocks commits, which made its shards refuse reads until async.
- Reads and large transactions no longer delay the writes of other shards, and reads are shed first.
- A lost node is rebuilt from all three surviving replicas. Repair and catch-up delay writes less.
- A slow node no longer blocks a repair, a drain or a rebalance.
- Conditional writes stay fast with up to 450 million keys on a node. Verify and backup read a cold store faster.

## What earlier releases left behind

- An interrupted `revert` stays in part. Run it again after the finalization.
- If `dr promote --consistent` left the removal of a large shard incomplete, its leader has the alarm `removal-held` until the finalization, and then completes it.
- A recovery below version 4 left no record. Reports can count what it dropped as retained, and `dr import` does not detect a store that it superseded.
- `dr promote --consistent` refuses the disks of `a cluster version below 4`.
- A consistent promotion below version 4 ended the history of each shard whose writes it removed.
- A backup of format 1 has no request IDs, is not a snapshot, and cannot start a chain. An incremental backup whose base was taken below version 4 holds every key.
- A retry of a write that an unfinished `restore` or `revert` of version 4 covers fails with `partly_reverted`.
- `restore` and `revert` refuse a snapshot with only some parts of a transaction that `apply` was putting back. After a promotion below version 4, a shard's consecutive
  reapplied writes count as one transaction once they exceed 1 MiB or 1,000 keys.
- Version 2 exported merged transactions without their deletes, so `apply` lists them as `unproven`. Export the old disks again.
