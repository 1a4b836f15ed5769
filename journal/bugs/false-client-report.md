# A false client report changes the verdict (open)

**Found by** a model-run independent test of the journal's limits.

**Symptom.** A client with the write role reported state 2, which never began. The fence refused true evidence, or the verdict was amended to `possible-data-loss`.

**Cause.** A report is the client's own statement. Behind a cut link, the secondary site has nothing to check it against.

**Fixed parts.** A node ignores a report of an async state that its unexpired lease rules out (`TestLeaseRefutesFalseClientReport`). Before, one false report at any time spoiled
every later verdict of that state. If the fence has read the state ID of every storage node, a report does not amend the verdict either (`TestClientReportDoesNotAmendVerdictOfFencedPrimary`).
What remains is a report to a node without a lease: during an outage, or after the disaster.

**Failed attempt.** Ignoring the reports that no server vouches for loses the true ones: `TestLateClientReportAmendsVerdict`, `TestClientReportRefutesEvidenceAfterRestart` and
`TestVerdictUsesClientReportAboveRolledBackDisks` then fail. It exchanges a needless `possible-data-loss` for a false `no-data-loss`. That also holds with an arbiter or the manual policy, where
only a client can expose a forced state.

Nodes could sign each state ID for the client to pass on. That was not built: the true report of a released client has the same bytes as a false one, so a forger just omits the signature.
Ignoring unsigned reports is safe only if those clients cannot write outside sync mode, which would stop every released program in each outage.

**Test.** `TestLimitFalseClientReportAmendsVerdict`.
