# Python and Java stalled although the cluster served

**Found by** a model-run independent test.

**How it showed.** Behind a cut link, a write that started at the first of 8 secondary endpoints failed after 65 s. Writes that required both sites cut the plain writes of the same client from 2,343 to about 80 in 30 s. One expired node certificate failed every request.

**Cause.** All threads shared one endpoint index. Every retryable error advanced it, a failed verification never did, and a retry went to the next endpoint however slowly that one would fail.

**Fix.** Each request has its own route, and the shared endpoint moves only for a failure of the endpoint, or to where a retry has succeeded. After a slow failure or `secondary_unavailable`, the client probes `/readyz` of all endpoints concurrently, and prefers those that were ready in the last 5 s. An untrusted server is skipped with `not-applied`. The wait for a connection ends with the retry timeout.

A secondary node that refuses at once was the other option. It would not help with a site without power, where each endpoint takes 15 s. Probes after every failure would add handshakes to an overloaded cluster.

**Test.** `SelectionTest` in clients/test/test_endpoints.py. clients/test/test_faults.py runs Python, Java and Go through one table of faults on a real cluster.

**Cost.** While calls fail, one new connection to each endpoint every 2 s. A retry waits up to 3 s for the probes if none succeeds.
