# A `ca.crt` that ended inside a BEGIN line was loaded

**Found by** a model-run independent test of the corrections to the servers and clients.

**Symptom.** During a rotation, the file ended 15 bytes into its second certificate. The nodes then refused the clients of that authority.

**Cause.** The check for truncation counted only complete BEGIN markers.

**Fix.** A last line that is the start of a marker counts too.

**The same mistake elsewhere.** A file that ends exactly between two certificates equals one whose authority was retired, and still loads. An identity's files must parse, match and verify.

**Tests.** security: `TestTruncatedAuthorityFileIsRefused` tries every length.

**Cost.** None.
