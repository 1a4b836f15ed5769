# Python refused every node after a second revocation list was appended

**Found by** a model-run independent test.

**How it showed.** `ca.crt` had two lists of the intermediate that issued the nodes' certificates, and none of the root. Each call failed as `connection_failed`.

**Cause.** Python shows only the number of lists in a context. With several, the client made OpenSSL check the whole chain, which needs a list from each authority.

**Fix.** If that check lacks a list, the client repeats the handshake and checks only the leaf. It accepts that if the server has presented the same chain, with at most one intermediate: the missing list is then the one that could revoke that intermediate.

| Rejected option | Reason |
|---|---|
| Change the context to the leaf check after such a failure | One server could end the check of intermediates for all |
| Accept any second handshake | The holder of a revoked intermediate can present a chain without a list first, and the revoked one second |
| Parse `ca.crt` | The client gets a context, and no path |

**Test.** `test_later_revocation_list_can_be_appended` and `test_missing_list_hides_no_revoked_intermediate` in clients/test/test_endpoints.py.

**Cost.** With such a file, each new connection takes two handshakes. The chain comes from methods that are private before Python 3.13, and without them the client refuses the server.
