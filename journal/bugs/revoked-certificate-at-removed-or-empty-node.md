# A revoked certificate worked at a removed or unadmitted node

**Found by** a model-run independent test.

**How it showed.** Through a removed node it scanned and overwrote keys. Through an empty node of the old primary site it changed the settings and revoked another operator.

**Cause.** The names reached a node only in the settings, which need an admission. Such a node still forwarded requests, and the controllers trusted it.

**Fix.** Each forwarded command has the certificate's name, and the controller checks it on arrival and again before it runs the command. Controllers [send the names](../design/revocation-exchange.md) to every process without the settings. A node that knows of its removal forwards no request for keys.

**Test.** `TestControllersRefuseRevokedCaller`, `TestProcessesOutsideClusterLearnRevocation`, `TestEmptySiteLearnsRevocationBeforeRejoin` and `TestRemovedNodeForwardsNothingAndRefusesRevokedCertificate`.

**Cost.** A gRPC or HTTP client of a removed node gets `unavailable`. New fields in control messages, which earlier binaries ignore.
