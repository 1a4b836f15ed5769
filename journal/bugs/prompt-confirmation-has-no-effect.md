# A confirmation right after a restart had no effect

**Found by** a model-run independent test of [the cold start](one-node-vouches-for-old-primary.md).

**Symptom.** Two of three primary nodes restarted behind a cut link. An immediate `dr confirm-no-promotion` exited with 0 and said that the controllers already admit nodes. No shard served 10 s later.

**Cause.** The command and the end of its confirmation counted the reports from before the restart. The admission does not.

**Fix.** Both ignore the reports from before the start of the last process that awaits admission.

**The same mistake elsewhere.** The status uses those reports too, and names the wait once they have expired.

**Test.** sim: `TestConfirmationRightAfterRestartAdmitsNodes`.

**Cost.** None.
