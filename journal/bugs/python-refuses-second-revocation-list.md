# Python refuses every node after a second revocation list of one intermediate

- **Found by** an independent model-run test of 1d666161, which introduced it.
- **Symptom.** An intermediate authority has issued the nodes' certificates, and `ca.crt` has its revocation list but not the root's. Once a newer list of that intermediate is appended,
  each request of the Python client fails with `connection_failed`. Java connects.
- **Cause**, suspected. `Client` selects `VERIFY_CRL_CHECK_CHAIN` if the context has several lists, whatever their issuers. That flag needs the root's list too.
- **Open.** The proposed fix selects the flag by the number of distinct issuers. `SSLContext` exposes only the number of lists, so the client would have to read them itself.
  The manual now says that a new list replaces the earlier one.
- **Test.** `TestKnownIssuePythonClientRefusesSecondRevocationList`.
