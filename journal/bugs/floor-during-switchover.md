# A consistent promotion during a switchover removed both-sites writes

**Found by** a model-run independent test of operations.

**Symptom.** A switchover to west fell to async. East acknowledged 283 writes with `require_both_sites`, and was lost. `dr promote --consistent` exited 0 and removed all of them.

**Cause.** During a switchover either site can be promoted. But only the nominal secondary site, by then east, stored the floor. West still had the floor from before the switchover.

**Fix.** The controller proposes the floor to every node that may act as a member of a node set, and confirms it once a majority of each set has stored it. The new primary's set is dropped
without waiting for its members, so that site also counts until half of its nodes have stored the drop. During a switchover, a node gets the confirmed floor only with the current topology.
With an older one, it would check its own site's copy twice.

Stopping the floor during a switchover was rejected: a stalled switchover would refuse every such request, and keep all history.

**Elsewhere.** Prepared states, the consent to sync and guards already used both sets.

**Tests.** `TestConsistentPromotionDuringSwitchoverKeepsBothSitesWrite`, `TestFloorNeedsPrimaryNodesThatMissedEndOfSwitchover`.

**Cost.** If the new primary site is behind the floor, `--consistent` refuses, and a plain promotion keeps the writes. No format changes.

**Check.** The original script no longer finished: the switchover could end first, and the fence now asks for `--confirm-no-promotion`. An independent copy keeps the backlog growing and gives
that confirmation; eb74a1b removed every both-sites write in both of its runs. In ten runs with the fix, `--consistent` was refused nine times and a plain promotion kept every write, once the puts were refused, and the control passed.
The script in which two nodes of west crash stops at the same question of the fence, which is right: the switchover still runs and east is down, so its promotion cannot be ruled out.
With the confirmation added, eb74a1b removed all 283 writes in both runs; with the fix, `--consistent` was refused and a plain promotion kept them in both runs, and two plain runs and two controls passed.
