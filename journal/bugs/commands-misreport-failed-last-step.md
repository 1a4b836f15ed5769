# Operator commands misreported a failure of their last step

**Found by** a model-run independent test that killed or paused nodes and controllers while commands ran.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `dr reconcile apply` applied 10,000 transactions, listed a conflict, and exited with 3 instead of 5 | The error of its last audit event became its result | It warns, as a revert does | `TestApplySucceedsWithoutFinalAuditEvent` |
| `dr switchover` took effect and said that it was "safe to repeat". The repetition switched back | That text is the node's, and the request always names a site | The error names the `--to` that a repetition needs | `TestLostResponseNamesSafeRepetition` |
| Commands such as `node remove` took effect, and printed only `error reading from server: EOF` | The called node had died, and the transport's error was passed on | The error says that the action may still take effect | The same |
| A repeated `dr resume-writes` said "writes stay held" of a cluster that had resumed them | One text covered both checks for a shard without a leader | It says that they are resumed | `TestRepeatedResumptionReportsNoHeldWrites` |

A second such test ran each command with a failing stdout, a lost response and an interrupt. It found five more, and no wrong exit code for a failing stdout.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After SIGINT, an action had taken effect and printed only `context canceled`. `dr switchover` omitted its `--to`, so a repetition would switch back | Only a lost connection and a timeout counted as an unknown outcome | A canceled call does too | `TestInterruptedActionNamesSafeRepetition` |
| An interrupted `dr fence` or `dr promote` named healthy nodes as missing. One such fence had taken effect, and another advised `--confirm-data-loss` | A canceled call looks like a silent node | Every command that calls the nodes directly adds that it was interrupted, and must be repeated unchanged | `TestInterruptedFenceDoesNotBlameNodes` |
| `dr rejoin` took effect, and said only that no endpoint answered. `dr readmit` gave that message too | The error of a retry replaced that of the lost response | It keeps the unknown outcome, also for `dr import` and `dr recover` | `TestFailedRetryKeepsUnknownOutcome` |
| `cert issue` and `cert rotate-ca` changed their files, and exited with 1 | Another certificate was unreadable when they listed the directory | They exit with 7, and name that file | `TestCertActionSucceedsBesideUnreadableCertificate` |
| A restore that could not record its start called itself incomplete, and advised `--overwrite` | Any error after the checks counted as one after the first write | It says that no key was changed | `TestRestoreWithoutFirstAuditEventReportsNoChange` |

A third such test interrupted `dr coverage` while one node was paused. It exited with 0, and said that neither site had a replica, because its later calls were canceled.
It now fails and prints no table (`TestInterruptedCoveragePrintsNoResult`).

**Elsewhere.** The messages of an interrupted `dr recover`, `dr import` and `dr rejoin` matched the cluster's state.
