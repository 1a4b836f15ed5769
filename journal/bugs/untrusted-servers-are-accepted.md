# Clients trusted the arbiter and revoked servers, and members served a removed node

**Found by** a model-run review.

**How it showed.** Python read a value from a server with the arbiter's certificate. Revocation lists in `ca.crt` had no effect. A removed node that reached no controller kept forwarding for certificates that were revoked later.

**Cause.** Python and Java checked only the authority and the host. The parser of `ca.crt` skipped every other PEM block. Only the removed node itself refused to forward.

**Fix.** Python and Java refuse any role but `node` before they send a request. All clients and servers enforce the lists in `ca.crt`. A member refuses the stream requests of a removed node's certificate. The shard map names the removed nodes, and a Go client refuses their certificates. Names of revoked nodes would not do, because a revocation announces no new map.

**Open.** A client that has not reached a member knows no removed name, and Python and Java never learn one: `TestKnownIssueNewClientTrustsRevokedNode`. Asking all endpoints does not decide it, because the revoked server can name the others. It needs a list on the client, which `cert revoke` cannot sign without `ca.key`.

**Test.** `TrustTest` in clients/test/test_endpoints.py, `TestRevocationListEndsConnectionsInBothDirections`, `TestRemovedNodeForwardsNothingAndRefusesRevokedCertificate` and `TestRunningClientRefusesRemovedNode`.

**Cost.** One field of the shard map, from cluster version 6 on. A process refuses a `ca.crt` with a list of version 1.
