# `client.Connect` took longer than 10 s

**Found by** a model-run independent test of the corrections to the servers and clients. No release had it.

**Symptom.** With unreachable nodes it waited for the whole deadline of its context, which can be that of a long job.

**Cause.** The correction of `--dial-timeout` removed the limit for every context with a deadline.

**Fix.** The limit applies to every context. `Options.ConnectTimeout` changes it.

**The same mistake elsewhere.** Requests cap every deadline at `max_write_stall`.

**Tests.** client: `TestLongContextDoesNotExtendConnect`.

**Cost.** One option.
