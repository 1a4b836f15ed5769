# A client's certificate expired without an alert, and a maintenance fired a critical one

**Found by** a model-run independent test.

**How it showed.** A proxy exported no expiry, and then reported "no replica of the shard is reachable". `TwinkvNotInSync` fired at every `maintenance end`.

**Cause.** Only servers exported their own expiry, and the router dropped the error of the handshake. The maintenance flag ends before the catch-up starts.

**Fix.** A proxy exports its expiry, and each server that of its clients. The error has the handshake's cause. A recording rule remembers a maintenance until sync returns, for 5 minutes or, during a catch-up, an hour. A `for` clause would have delayed the alert of a real outage.

**Test.** `TestExpiryOfProxyCertificateIsExportedAndNamed`, and two cases in deploy/prometheus/alerts_test.yml.

**Cost.** One series for each client name and server, up to 1,000. A maintenance that is shorter than the evaluation interval still fires the alert.
