# `dr recover` reported `no-data-loss` from an uncommitted marker

- **Found by** a model-run independent test of the clients. The released version has it too.
- **How it showed.** In async, two voters elected a leader, acknowledged 20 writes and lost power. The deposed leader then appended a recovery marker in sync-recover. The verdict was `no-data-loss`, and all 20 writes were absent.
- **Cause.** The proof took the highest state that the leases allow, the coming sync state, as the last one that had started. A started sync state shows that every marker has committed.
- **Fix.** The last state is the highest one that a node has activated or heard from a controller. The leases only bound the acknowledged ones.
- **Test.** `TestRecoveryProvesNothingAboutLostWrite`, case "uncommitted marker of a deposed leader".
