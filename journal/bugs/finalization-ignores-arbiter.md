# `upgrade finalize` ignored an arbiter with an earlier binary

- **Found by** a model-run independent test of upgrades.
- **Symptom.** The command succeeded. An arbiter from before version 5 then stored no revocation.
- **Cause.** The arbiter reported no version.
- **Fix.** Its replies have its highest version, and one without counts as version 5. The notice and the refusal name it like any other process. One that is down prevents no finalization, and gets a notice if it returns with such a binary.
- **Test.** upgrade: `TestFinalizationNeedsUpgradedArbiter`.
