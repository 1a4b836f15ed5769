# A server loaded TLS files with which it could not serve

**Found by** a model-run independent test of the guards.

**How it showed.** Nodes adopted a renewed certificate without `serverAuth`, and could then not be fenced. They also adopted a `ca.crt` that ended inside its second certificate, and closed the connections of that authority.

**Cause.** The certificate was verified for `clientAuth` only, and `AppendCertsFromPEM` skips what it cannot parse.

**Fix.** A server verifies both usages, and every certificate that `ca.crt` begins must parse. Otherwise the previous files stay in use.

**Elsewhere.** A truncated chain in `NAME.crt` already fails verification. A `ca.crt` that is cut before the first line of a certificate is complete looks like a retired authority, so replace it by a rename.

**Test.** `TestServerCertificateNeedsServerUsage` and `TestTruncatedAuthorityFileIsRefused`.

**Cost.** A process no longer starts with a malformed certificate in `ca.crt`.
