# The feed was silent with an expired or revoked certificate

**Found by** a model-run independent test.

**How it showed.** The command line retried without a message, and Python reconnected to a proxy without end.

**Cause.** The router discarded the error of a handshake, so a refusal looked like an unreachable node.

**Fix.** The router keeps it. If no handshake succeeds and a node has refused, the feed fails after a second and names the cause. A proxy reports that as `unavailable` before its first heartbeat.

**Test.** `TestRefusedCertificateEndsFeedWithoutTimeout`.
