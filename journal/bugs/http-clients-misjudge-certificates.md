# Python and Java refused a load balancer, and mishandled an intermediate authority

**Found by** a model-run independent test.

**How it showed.** Both refused a load balancer with an ordinary certificate. Python trusted nodes under a revoked intermediate. Java refused every node if `ca.crt` had only the intermediate's list.

**Cause.** Both required the `node` role. Python checked only the leaf against the lists, and Java's platform needs a list from each authority.

**Fix.** Both refuse only a certificate with another role of twinkv. Java looks each certificate of the chain up in the lists, as Go does. Python has only OpenSSL's two modes: it checks the leaf if there is one list, which can then revoke no intermediate, and otherwise the chain.

**Test.** `test_load_balancer_needs_no_role` and `test_revocation_lists_cover_intermediate`.

**Cost.** With several lists, Python refuses a chain of which one authority has none.
