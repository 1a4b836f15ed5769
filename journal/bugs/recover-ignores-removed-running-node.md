# `dr recover` ignored a removed node that still ran

**Found by** a model-run independent test on real processes.

**How it showed.** A partition hid four of seven storage nodes. After `node remove` of one of them, `dr recover` retired the others without `--confirm-powered-off`. They kept acknowledging puts, which were lost.

**Cause.** The check of the leases omitted removed nodes. The hidden nodes had missed the removal, and still renewed each other's leases.

**Fix.** `dr recover` and `dr import` count a removed node with its stored quorum size, whether it is named or not, until it has a `RemovedStateID`.
The controllers set that once every shard has a leader with the current topology. The nodes that have missed the removal then lead no shard, and the removed one stops at its first answer from another.

**Rejected.** A dead node never acknowledges its removal. Waiting for that would count each replaced machine for ever, and the common recovery would need the flag.

**Tests.** `TestRecoveryCountsRemovedNodeThatMayRun`, `TestRecoveryIgnoresEarlierRemoval`.
