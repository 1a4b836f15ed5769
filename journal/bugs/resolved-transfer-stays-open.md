# A resolved transfer stayed open in the status

**Found by** a model-run independent test of disasters.

**How it showed.** In sync, 30 of 40 resolutions left `open_conflict_count` too high. After the last one the status stayed critical, with an empty `dr conflicts list`.

**Cause.** A multi-tag transaction is answered after its prepares, and its decide closes the work item. Reads of the work list were exempt from the rule that a read waits for the intents with a sent vote, so they were not linearizable.

**Fix.** A read of the items waits for the intents of exported transactions, as a scan does for those of its prefix. That also covers the counts after `apply`, and `dr conflicts list`.

**Test.** `TestWorkListShowsAnsweredResolution`.

**Cost.** Such a read can wait for one decide.
