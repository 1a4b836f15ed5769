# The simulation counted the consent to sync in an outdated node set

**Found by** seed 60 of the random faults.

**How it showed.** "I5: only 1 of the secondary nodes [5 6] have consented".

**Cause.** Node 4 returned and stored its consent. The controllers then committed the set of nodes 4, 5 and 6, in which 4 and 6 are a majority, and started sync before any node had stored that set.
That is safe: each majority of the earlier set has node 6. The checker knew only the stored sets.

**Fix.** It counts in the committed set if that directly follows the newest stored one and differs in at most one node, also for a prepared or persisted state. Its second check, that no majority of any stored set lacks the consent, is unchanged.

**Check.** In a model-run review, a controller that needed only one consent failed the same 2 of 70 seeds with either checker.
