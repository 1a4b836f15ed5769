# The simulation took the refusal of a lost request ID for a lost write

**Found by** seed 31000216 of `TestRandomPromotionWithGuard`, on commit a87b525.

**How it showed.** After a second promotion, the check of I8 reported a write of state 5 as absent. Its answer had been `partly_reverted`, and its repetition got the same answer.

**Cause.** A salvage had lost "any request ID" of that shard, so the clients could not avoid the lost range. The simulation restarted its history without checking the deletions
of the keys, which the shard had refused too. That refusal is the open bug of `TestLimitSalvageRefusesNewRequestIDs`.

**Fix.** Each deletion must now be applied. Only a lost ID may be refused first, for at most the documented 11 minutes. The model and the checks are unchanged.

**Test.** That seed fails without the change, and passes with it.

**Cost.** Such a seed simulates 11 more minutes.
