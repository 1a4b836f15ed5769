# Clients trusted the arbiter and revoked servers, and members served a removed node

**Found by** a model-run review.

**How it showed.** Python read a value from a server with the arbiter's certificate. Revocation lists in `ca.crt` had no effect. A removed node that reached no controller kept forwarding for certificates that were revoked later.

**Cause.** Python and Java checked only the authority and the host. The parser of `ca.crt` skipped every other PEM block. Only the removed node itself refused to forward.

**Fix.** Python and Java refuse any role but `node` before they send a request. All clients and servers enforce the lists in `ca.crt`. A member refuses the stream requests of a removed node's certificate. The shard map names the removed nodes, and a Go client refuses their certificates. Names of revoked nodes would not do, because a revocation announces no new map.

**Open.** A client that has not reached a member knows no removed name, and Python and Java never learn one: `TestKnownIssueNewClientTrustsRevokedNode`. Asking all endpoints does not decide it, because the revoked server can name the others. It needs a list on the client, which `cert revoke` cannot sign without `ca.key`.

**Attempt.** `cert revoke` signed a list with `ca.key`, and appended it to `ca.crt`. A new Go client with that file then refused the server. But the Python client refused every node: the authorities that twinkv creates
lack the key usage for lists, so OpenSSL fails with error 35. The list also has only the certificate in the directory, and not the earlier ones of a rotation. It was not kept.
Unsigned names in `ca.crt` would avoid both, but Python does not read that file. Either list must be copied to each client, which is no less work than deleting the endpoint.
With unchanged files, a client that reaches only the revoked server receives the same bytes as before the revocation. Only a short-lived proof, from a signer that is always reachable, would tell them apart.

**Test.** `TrustTest` in clients/test/test_endpoints.py, `TestRevocationListEndsConnectionsInBothDirections`, `TestRemovedNodeForwardsNothingAndRefusesRevokedCertificate` and `TestRunningClientRefusesRemovedNode`.

**Cost.** One field of the shard map, from cluster version 6 on. A process refuses a `ca.crt` with a list of version 1.
