# A false client report changes the verdict

**Found by** a model-run independent test of the journal's limits.

**Symptom.** A client with the write role reported state 2, which never began. The fence refused true evidence, or the verdict was amended to `possible-data-loss`.

**Cause.** A report is the client's own statement. Behind a cut link, the secondary site has nothing to check it against.

**Fixed parts.** A node ignores a report of an async state that its unexpired lease rules out (`TestLeaseRefutesFalseClientReport`). Before, one false report at any time spoiled
every later verdict of that state. If the fence has read the state ID of every storage node, a report does not amend the verdict either (`TestClientReportDoesNotAmendVerdictOfFencedPrimary`).
That left a report to a node without a lease: during an outage, or after the disaster.

**Failed attempt.** Ignoring the reports that no server vouches for loses the true ones: `TestLateClientReportAmendsVerdict`, `TestClientReportRefutesEvidenceAfterRestart` and
`TestVerdictUsesClientReportAboveRolledBackDisks` then fail. It exchanges a needless `possible-data-loss` for a false `no-data-loss`. That also holds with an arbiter or the manual policy, where
only a client can expose a forced state.

**Fix.** The controllers draw a key for each generation, and the control copy brings it to every node. A node sends the HMAC of each new state ID once on each stream, and the Go client passes it on.
A node keeps the previous generation's key for late reports.

A forger could pose as a released client, whose true report has no signature. So the certificate says whether a signature is needed, and `cert issue --role write` sets that.

| Rejected option | Reason |
|---|---|
| Ignore every unsigned report at cluster version 6 | Each released program would silently stop refuting wrong evidence |
| Refuse the writes of released programs outside sync | They would stop in each outage |
| Accept unsigned reports from the names that have written with a released client | A forger writes once in that way |
| Ask a node for the signature after the response | The primary site can fail between the two, which is when the report matters |

**Cost.** One comparison for each response, and 13 bytes for each connection and state. A released program cannot write with a new certificate unless that is issued with `--unsigned-reports`.
The machines' random generator is now ChaCha8, because the key comes from it.

**What remains.** A certificate without the mark, and a cluster without TLS (`TestLimitFalseClientReportAmendsVerdict`). Without TLS, nothing tells a released program from a forger, and any client can also run `dr fence` itself.

**Test.** `TestFalseClientReportChangesNoVerdict`, `TestSignedClientReportRefutesEvidence`, `TestSignedReportOfWriteRoleRefutesEvidence` and `TestUnsignedReportNeedsCertificateOfEarlierClient`.
