# Two endpoint tests of the Java client failed under load

**Found by** one run of clients/test/test_endpoints.py at a load average of 300.

**Cause.** The client was right in both.

- A failure that takes over a second starts a probe of each endpoint. `test_outdated_endpoint_is_skipped` counted that `/readyz` as a request to the outdated server.
- `test_write_in_both_sites_is_repeated_at_ready_endpoints` had 3 s to reach the third server, including the first calls of a new JVM and the probes.

**Fix.** The mock server counts probes separately. The first test also runs with a slow failure, and the tests of untrusted servers still allow no probe.
The second test ends with a refusal of the fourth attempt at the third server, instead of a timeout.
