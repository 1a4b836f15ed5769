# `--dial-timeout` was capped at 10 s

**Found by** a model-run independent test of the clients.

**Symptom.** A proxy with `--dial-timeout 60s` exited after 10 s.

**Cause.** `client.Connect` applied its default also to a context with a deadline.

**Fix.** The default applies only without one.

**The same mistake elsewhere.** The operator commands connect with the flag's context alone.

**Tests.** client: `TestConnectRetriesUntilDeadlineOfContext`.

**Cost.** A program whose context has a long deadline waits that long for a cluster that is down.
