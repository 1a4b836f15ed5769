# `--dial-timeout` was capped at 10 s

**Found by** a model-run independent test of the clients.

**Symptom.** A proxy with `--dial-timeout 60s` exited after 10 s.

**Cause.** `client.Connect` applied its default also to a context with a deadline.

**Fix.** The commands pass the flag as `Options.ConnectTimeout`. A [first attempt](connect-exceeds-10-s.md) dropped the limit for every context with a deadline.

**The same mistake elsewhere.** The operator commands connect with the flag's context alone.

**Tests.** client: `TestConnectRetriesUntilConnectTimeout`.

**Cost.** One option.
