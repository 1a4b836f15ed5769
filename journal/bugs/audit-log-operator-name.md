# An operator could put another certificate's name in the audit log

**Found by** a model-run independent test of the journal's limits.

**Symptom.** A gRPC client with the certificate `operator` fenced and promoted as "alice (certificate alice)". `twinkv history` showed only that name.

**Cause.** The event took both names from the plan, which the caller writes.

**Fix.** Each node stores the verified certificates of the fence and of the plan beside them. The event adds a certificate that differs from the stated one. Refusing such a plan was rejected: a second
operator must be able to finish the first one's plan unchanged.

**Elsewhere.** Every other event gets its actor from the connection. `dr report` shows the plan, and so the stated names.

**Test.** `TestAuditLogNamesVerifiedCertificateOfFalseOperator`.

**Cost.** Optional fields in two records, which earlier binaries ignore.
