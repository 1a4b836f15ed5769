# A revoked arbiter name could not be replaced, and the upgrade disconnected such an arbiter

- **Found by** a model-run independent test of [an earlier fix](revoked-node-keeps-dialed-connections.md).
- **How it showed.** Version 5 accepted `cert revoke arbiter`, and kept using the arbiter. After the upgrade it was `down`, and a put behind a cut link failed. The built-in authority issued no arbiter certificate with another name.
- **Cause.** Dialed connections now check the name, and the arbiter's name was a constant.
- **Fix.** The name is a key of `[arbiter]` and a setting. The controllers accept the arbiter that the settings name, and the leader refuses a change to a revoked name, and a revocation of the current one.
  Exempting the role `arbiter` from revocations was rejected, because only a new authority could then end a compromised certificate.
- **Test.** `TestArbiterCertificateIsReplaced` and `TestDialerAcceptsRevokedNameOnlyFromCurrentArbiter`.
- **Cost.** `arbiter_name` in the settings, from cluster version 6 on. A revocation of the arbiter's name by version 5 stays without effect until the arbiter has another name.
