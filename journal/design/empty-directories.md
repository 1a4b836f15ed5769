# Empty directories, foreign volumes and duplicate processes

## Problem

The controller admitted every empty directory at once, and that retired the node's disk. Two primary partners that started for 5 s without their volumes
cost 86 of 256 shards and 186 of 500 async writes, although every byte still existed. A second process with a node's name evicted it 25 times in 15 s.

## When may an empty directory replace a disk?

| Option | Result |
|---|---|
| Always ask an operator | Safe, but refilling a site becomes 30 commands |
| Wait for a fixed time | Only moves the accident, and delays every real repair |
| Admit it, and let the old store return later | Two live stores of one node, in every table that is keyed by node |
| Admit it if the other nodes of each layout are up | Wrong while a partner is itself being refilled, or the learner has been swapped in |
| **Ask the leaders whether each shard has a majority without the node** (chosen) | One report interval. No repair is lost: a shard without a majority cannot add a replica |

A voter that died with the node still counts as reachable for 600 ms, so only voters that echo a heartbeat sent after the question count.

The first version deadlocked with the rollback rule. After a power loss of the whole cluster that also destroyed one disk, the rebooted voters waited for
that disk's answer, and the empty directory waited for their leader. Voters now stop waiting for a node that runs on an empty directory.

Controllers seemed safe, because two empty ones leave no majority to admit them. The `unmounted-disks` scenario showed otherwise on its first run. The
leader keeps its role for almost a second, appended both admissions, and committed them when the real disks returned. It now needs a majority that has
answered since the empty process started.

## Duplicates

A rule in the controller cannot help: the duplicate's connections replace the original's, so the original falls silent and looks dead. "The first
connection wins" fails too. A node does not talk to a controller that does not lead, so the duplicate would be first there, and would win after the next
election. The known address is the only tie-breaker on which all peers agree, and dialing it needs no state. It costs up to 700 ms when a node has really
moved and its old address drops packets. A duplicate does take over while the original is paused or cut off; the witnesses keep that safe.

## Foreign and deleted directories

The owner is in the name of an empty file, so it is read before Pebble or the log touch anything, and no flipped bit can lock a node out. A deleted
directory is found by two `stat` calls every 100 ms. A check in every batch would add a system call to the write path, and would protect nothing more than a
deletion just after the acknowledgment does.
