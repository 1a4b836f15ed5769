# A cluster from copied disks serves a token that it never issued

- **Found by** a model-run independent test of the backup and recovery fixes.
- **Symptom.** After one async state, `get --snapshot` with a token from after the copies exited 0 with an older value.
- **Cause.** A node recognizes a lost snapshot only if its catalog has another one of the same epoch, and an async state skips epochs.
- **Fix.** Open. A node cannot refuse every token that its catalog skips: a coordinator can answer with a valid token and die before any other node has its record. A fix needs a durable record of the start from copies.
- **Elsewhere.** By reading, `export --snapshot` and `backup --snapshot` make the same check.
- **Test.** e2e: `TestKnownIssueCopiedDisksServeLaterToken`.
