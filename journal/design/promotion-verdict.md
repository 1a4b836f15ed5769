# What a promotion can prove

## Problem

The report must name the state ID of every acknowledged write that is absent afterwards, and as few others as possible. The starting
design gave formulas that had been checked only on small models. Three checks followed: the Spin model in `spec/` (11.8 million states,
with controller failover), a property test with membership changes, and the simulation, which finds lost writes by replaying every request ID.

## Where the starting design was wrong

| Its rule | Counterexample | Rule now |
|---|---|---|
| Take the log with the highest (last term, last index) | The leader of term 4 commits an entry of term 2 that the learner applies, while the voter holds a conflicting entry of term 3. The voter wins and contradicts applied state | Choose only among the logs that hold the highest committed entry |
| Name sync IDs only for shards with a missing member | In async, a new member replaces the learner without either old member hearing of it. Sync returns through it, and it dies with the primary. The survivors' configuration has no missing member | Also name a sync ID after the shard's last committed marker, unless every store that the site had since then answered |
| A majority has persisted the prepared state | One node of that majority is wiped and admitted again before the state starts (`WITHOUT_STORE_CHECK` in the model) | The controller counts only current disks, and admission carries the prepared state |

The first two came from writing the proofs, and are tests now.

## Choices

| Question | Options | Choice |
|---|---|---|
| Which IDs does a shard risk? | Those after the last sync state that a node remembers; those after the shard's committed marker | The marker. It needs no history on the nodes, and it is exact for each shard during sync-recover |
| The primary dies before followers hear that the marker committed | Report a possible loss; make the leader wait for a further round; use the sync state itself as proof | The sync state, if the whole site answered. The simulation's first-instant test and `chaos promote-sync` give `no-data-loss` |
| Whose lease counts? | The latest of any survivor; the earliest among the better half | The latter. It costs at most one renewal (250 ms), and one clock that is ahead proves nothing |
| When was the primary last alive? | The last frame from it; the request time of the last granted lease | The lease. A delayed frame would refuse true evidence |
| A stop time in whole seconds | Take it literally; round it up | Round up. `date` truncates, which would both refuse true evidence and overstate the proof |
| A client ID below the survivors' state | Refuse it; accept it | Accept one state below, as at the first instant of sync. Anything older suggests stale evidence and is refused |

## Wrong guess

The first simulation check repeated all lost writes concurrently. Porcupine did not finish the resulting history in ten minutes. They are
now repeated one at a time in each shard.

## Result

1,000 seeds of `TestRandomPromotions`: 1,227 promotions, of which 495 were `no-data-loss`, with 1,094 killed commands and 4,939 lost writes,
all of them named by their report. Three other seeds failed. Two reused the disk epoch of a node that only the old primary had added, which
is fixed. In one, a flipped bit made a running node's log unreadable, and the I5 check mistook that for a state ID that was not durable.

## A site that is lost during a switchover

The controller leader may then be among the survivors. It starts async after `async_after`, and the verdict named that state, although nothing was lost.

| Option | Judgment |
|---|---|
| No automatic async during a switchover | The verdict needs no change, but a link cut would stop every shard instead of some |
| Prove that no write was acknowledged in that state | False: the shards with a majority in the surviving site serve |
| **Prove that the lost site never activated the state** | Chosen. The leases and the stop time show it, and the survivors then hold every write of that state |

The old verdict was right whatever the operator entered, and this one is attested. So the survivors compare the stop time with the state IDs in the other site's
heartbeats, and the report stores the assumption for returning disks to refute. A lost site that restarts within a second of the promotion can still receive delayed frames with
that state. The report is then amended without need: 3 of 19 simulated runs.

Requiring `no-data-loss` in the random operator errors found a second cause, in 1 of those 19. The roles changed once the old primary site had stored its node set,
which is one report before it has leases. The switchover now waits for the leases.

## Further rules

- A stop time is refused if the primary granted a lease after it, a fence has seen the primary serve since, or it is in the future. A refused fence stores what it saw,
  so the same evidence is still refused after that site has stopped. Once a fence has stopped every primary storage node, that proof stays.
- The fence measures the clocks of each secondary node, the primary controller and its own machine. A lease counts until its end on the clock that is furthest behind.
- Clients retry their state reports until they are closed, and inform the nodes that an outdated shard map lacked once they have the new one. A node ignores a report that its lease rules out.
- Dead nodes and old disks can have seen any number of outages, so the report names every later state. The skip of 999,999 IDs covers a third of a million forgotten outages.
- A suspended learner cannot vote again until the other secondary member knows. A removed node counts as missing only for the states up to its removal.
- If the surviving log is too old to list a shard's last members, `missing_members` names every node with a missing disk, up to 16.
- Versions are never reused: each election skips a million of them, and each promotion starts at the next multiple of 2^44.
