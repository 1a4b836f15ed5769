# The history of a change and of a cursor

A recovery reuses log indexes, and a start from copied disks reuses epochs. Independent tests showed that the feed confused such histories in both directions.
IDs and cursors of version 5 had to stay valid, also for its Go clients, which compute the IDs themselves. So no text and no page has changed its format.

## IDs

The ID of a single-tag change has the shard, an epoch and the index. The entry's own epoch is unique, because a promotion starts above every epoch of the fenced site.
Version 5 used the epoch of the oldest intent, so the question was where to switch.

| Option | Problem |
|---|---|
| Everywhere | A change that is read before and after the upgrade gets two IDs |
| Where a replica learns the cluster version | The replicas learn it at different entries |
| At an epoch that the controller chooses at the upgrade | A node without controllers serves later epochs before it knows the setting |
| At the first generation that begins at version 6 (chosen) | An upgraded cluster has the old IDs until its first promotion, so a forced recovery before that needs its own switch |

The settings have that epoch, and a node serves a generation only with its settings. A cluster that is created at version 6 has the new IDs from the start.
A start from copies of all disks repeats terms, epochs and indexes, and so IDs. It ends every later cursor.

| Case | Way out | Result |
|---|---|---|
| A forced recovery | Switch a shard's IDs at any forced entry | Not built. The entry did not say which cluster version wrote it, so a change after a recovery of version 5 would get two IDs |
| A forced recovery | Switch them at a forced entry that has an annotation of version 6 (chosen) | All replicas agree, and no change before the entry stays readable ([the bug](../bugs/recovery-after-upgrade-reuses-change-id.md)) |
| Copied disks | Add the leader's time or a random number to each record and ID | Not built. Only that can separate two starts from the same bytes. It needs a new page format, and a Go client of version 5 would compute other IDs |

The last case remains open (`TestKnownIssueStartFromCopiedDisksReusesChangeID`).

## Cursors

A cursor is a snapshot, whose time tells two histories apart. Only a catalog can check that, and only the promoted nodes had the earlier one.

| Option | Problem |
|---|---|
| The reader asks all nodes | After two promotions no node knows, and earlier clients ask only one |
| Store the gaps in the catalog's times in the settings | It depends on clocks, and on a bound of their number |
| Each node keeps the kept snapshots of earlier generations (chosen) | One record and two kinds of message |

A promoted node derives that `epoch.Ancestry` from its catalog, and any other copies it from a neighbor. Until then it gives no verdict.
A generation whose catalog no node has at the upgrade is still checked only by its epoch.

## Switchovers

Only the secondary site stores that it is complete, but during a switchover either can be promoted. Both sites could store it, at the price of a second protocol for a state that lasts seconds.
Instead the feed has its own floor, which stands still from the start of a switchover until the new primary site can no longer be promoted. Afterwards it is also limited by what the secondary site reports,
because the stored floor can describe the other one. The check of the primary copy remains for a controller of version 5.

## Missing nodes

The floor advances with one secondary replica while the other is down, so a promotion without that one took back delivered changes.

| Option | Result |
|---|---|
| Refuse that promotion until the node returns or the operator confirms | Built first. A destroyed node does not return, so the changes were still taken back. The refusal stays, because no node stores how far the feed has got |
| Make the floor itself wait | One failed node would stop the expiry of history, and outside sync every request that requires both sites |
| The feed waits until the current reports show both replicas of all shards | During a drain some shard is always moving, so the feed would pause until its end |
| The feed waits for both replicas of each shard, and the controller leader remembers each shard's epoch (chosen) | It pauses while a secondary node is down, and lags by the duration of one move |

A promotion can still take a change back if a shard has lost both secondary replicas together with the primary site. No copy of the change is left then, and a feed cannot wait for more than all replicas.

The pause was examined again, and stays. With one node down, a change has one secondary copy, and the feed could advance only if no promotion without that copy were permitted. That is the first option above.
The pause is now [reported, and expires no cursor](../bugs/feed-pause-unreported-and-expires-cursor.md).

## Not done

- The old primary site has stored no progress when a switchover begins. If it restarts and is promoted before it has, an intact cursor can still get `changes_lost`. This is by reading.
