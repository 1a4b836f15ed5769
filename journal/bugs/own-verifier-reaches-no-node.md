# A Go client with its own certificate verifier reached no node

**Found by** a model-run independent test of the corrections to the servers and clients. No release had it.

**Symptom.** With `InsecureSkipVerify` and `VerifyConnection`, `Connect` succeeded and every request failed as `unavailable`.

**Cause.** The check of the server's role read `VerifiedChains`, which only the library's own verification fills.

**Fix.** A dialer checks the role of the certificate that its handshake accepted.

**The same mistake elsewhere.** Listeners always use the library's verification. The check of the cluster's name already read `PeerCertificates`.

**Tests.** security: `TestDialerWithOwnVerifierAcceptsOnlyNodeRole`.

**Cost.** None.
