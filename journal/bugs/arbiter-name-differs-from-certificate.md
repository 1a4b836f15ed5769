# `--arbiter-name` accepted a name that the arbiter did not have

- **Found by** a model's reading of [an earlier fix](revoked-arbiter-name.md).
- **How it showed.** `settings set --arbiter-name` accepted a typing error, or a name whose certificate was not yet in use. The setting alone protects the arbiter's name from `cert revoke`, which is permanent.
- **Cause.** Nothing compared the setting with the certificate.
- **Fix.** The command connects to the arbiter, and refuses another name. If it cannot connect, it says so and continues, because a stopped arbiter must not delay the revocation of a stolen certificate.
- **Test.** `TestArbiterCertificateIsReplaced`.
- **Cost.** One call to the arbiter. A direct call of `UpdateSettings` is not checked.
