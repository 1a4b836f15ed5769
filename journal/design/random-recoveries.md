# Faults and invariants of the random recoveries

## Problem

The random recoveries interrupted five commands, at a random time and only with SIGINT, so each ran its cleanup. They accepted any mix of old and new keys after an
interrupted restore, and compared replicas only in a settled cluster. Their jobs had one part, which installs within its commit. No seed reached an unfinalized cluster,
a site's last copy or a late node, so the removal of those mechanisms failed no seed.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| When a fault hits | At a step of the bridge. A command has 3 to 1,000 steps, and most take no simulated time | A random time, which nearly always falls into a wait |
| SIGKILL within one process | Cancel the command, drop its later calls, and put the working directory back | Blocking its goroutines: they keep file locks, and a contended mutex hangs `synctest.Wait` |
| Jobs of several parts | `cli.Environment.JobPartSize` | 1,000 keys in each shard, which every later check would read |
| I16 | Scan a shard whenever one of its replicas has applied an entry, and compare all scans after the command | Predicting the final state first, which needs the snapshot that the command chooses |
| I17 | One checksum for each applied entry, compared whenever a replica reaches it during a change | A checksum at every entry of every replica, which was not measured |

A seed takes about 4 s of one core, as before. Its profile is flat: the checks of the disks take 12%, and allocation 16%.

## What they found

| Seed | Cause |
|---|---|
| 82001373 | A consistent promotion whose last removed epoch had a reapplied transaction and a delete logged a step that no replica could decode. Each node of the shard stopped |
| 82000042 | `dr recover` omits a primary learner with data, and its node then cannot host the second voter |
| 82000125 | An apply within the first second of the new controllers was not recorded for the removed writes |
| 83001118 | During a switchover, the surviving controllers can start async after the fence. The promotion then refuses true evidence, and needs `--no-evidence` |
| 84001044 | The last request of an interrupted `dr promote` took the ballot at one node, which the next run reported as missing |

The other failures were errors of the test. In 72000145 the bridge passed a scan cancellation to a shard, although the stream server answers it. In 290 the only current replica with
data was lost, and the export rightly exited with 1. Seven of 400 seeds reported a false all-clear or an unsafe purge. The three that were traced came from the model: it forgot the result of an
apply that a second promotion follows, and counted a wiped disk as a fenced store.

## Open

In 84000598 a dropped addition is retried after 36 minutes, and `apply` then adds it again. That is right outside the deduplication window, but `interruptApply` did not predict it.
The longest sweep had about 690 seeds, so the target of 3,000 without a failure is not met.

## Not covered

The table of stores decides alone only if a node has no record of its admissions, so that step deletes those. A kill between two file operations needs a step between them, and there is none.
