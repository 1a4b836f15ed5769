# Python refuses every node after a second revocation list of one intermediate

- **Found by** an independent model-run test of 1d666161, which introduced it.
- **Symptom.** An intermediate authority has issued the nodes' certificates, and `ca.crt` has its revocation list but not the root's. Once a newer list of that intermediate is appended,
  each request of the Python client fails with `connection_failed`. Java connects.
- **Cause**, suspected. `Client` selects `VERIFY_CRL_CHECK_CHAIN` if the context has several lists, whatever their issuers. That flag needs the root's list too.
- **Open.** The proposed fix selects the flag by the number of distinct issuers. `SSLContext` exposes only the number of lists, so the client would have to read them itself.
  The manual now says that a new list replaces the earlier one.
- **Attempt**, b72a6225, undone. If the check of the chain lacked a list, the client repeated the handshake with the check of the leaf, for the same chain with at most one intermediate. A model-run independent test found two faults:
  - OpenSSL uses one list of each issuer. The client trusted a node that the later list revokes if both had the same `thisUpdate`, or if the later one had expired or was not yet valid. Before, it had refused every node.
  - The client changed the flags of the shared context for each handshake. A fork at that moment left the check of the chain in the child, whose connections then always failed: 5 of 150 children.
- **Also open.** With a list of each authority, the first fault predates that attempt. A context does not expose its lists, so the client can neither merge them nor notice two of one issuer.
- **Test.** `TestKnownIssuePythonClientRefusesSecondRevocationList` and `TestKnownIssuePythonClientIgnoresRevocationListOfSameSecond`.
