# The upgrade to cluster version 3

**Problem.** Version 3 is the first that a running cluster reaches, and it replaces the storage engine. Its version gates had only been tested in the
simulator, where "the old binary" is today's code with a smaller range. Nothing had run beside commit 1cd1ebb.

## What the real binary showed

| Assumption | Result |
|---|---|
| The old binary refuses a converted store and changes nothing | Wrong. It opens Pebble before the log, and so creates an empty database in `state/`. The new binary took that for an unconverted store, converted it, and deleted the real state. Files of the engine now take precedence |
| A conversion is one atomic exchange | Not quite. The log got its new format only afterwards, so in between the old binary would have accepted the log with an empty state. The log's format now changes first |
| A consistent promotion works at version 2 once a snapshot of async mode is complete | Only if a primary node has the new binary. The old one does not raise the epoch at a switch to async, so the command refuses. That is safe, and the manual now upgrades the primary site first |
| Frames, images, archives, `verify`, backups and exports work in both directions | True at the first run |

The tests also found that `dr rejoin` failed with `the server is stopping` when a node of the old site forwarded it: the request makes that node restart.

## Finalization

The controller used to raise the version when the last process was upgraded. Nobody could then watch the whole cluster on the new binary and still go
back, and the new engine is the change that one most wants to watch. Now `twinkv upgrade finalize` raises it. The price is an upgrade that can stay
unfinished, during which `restore`, `revert` and `salvage` are refused. So the status has a notice, and each refusal names the command. A notice is no alarm,
because an alarm makes the cluster degraded, and the rolling restart waits until it is not. The storage node and the CLI derive the notices from
fields that version 2 has too, so a forgotten controller leader is named as well.

## Going back

| Option | Judgment |
|---|---|
| Keep the Pebble files | They are stale after the first checkpoint, so the node would be rebuilt anyway |
| Convert back | Needs no network, but keeps a Pebble writer, and relies on the new engine, which may be the reason to go back. Not built |
| `rm -r store` | Destroys the last copy if it is repeated too early |
| `node rebuild`, which renames the store | Chosen |

The command holds the store's lock, and needs a status in which this node is down, all others are up, and both sites have every shard. Two stopped nodes
cannot both get one. Behind that check, the controller still admits no empty disk that a shard's majority needs, and nothing is deleted.

## The conversion

A store of 1.9 GB with 2.4 million values of 700 bytes took 14.6 s and 12.8 s of CPU, on a machine with a load average of 90: one run, about 130 MB/s. A node with
267 GB would thus be away for about 35 minutes. It needs the space of a second store. Deleting the source in steps would avoid that, but an interrupted or
failed conversion could then not fall back to the old binary; it is not built.

At first any unreadable value quarantined the whole store. Now the lost ranges go through `DiscardRange`, as in a running node. Pebble's iterator ends at a
damaged block, so the scan seeks to later shards until one is readable, and returns backward from there. A block with the records of the shards still costs the
store, as it does at any start. The first test damaged a third of the way into a small table and hit such a block.

## Purge

The controller knows which stores of the last fenced generation are exported, and nothing about earlier ones. A forced recovery or a salvage can also leave the
only copy of a write in a quarantined store; the audit log shows those. Whatever cannot be proved needs the cluster's name.
