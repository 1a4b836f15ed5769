# `dr readmit` dropped sync writes without a confirmation

**Found by** a model-run independent test.

**How it showed.** In two ways, each with exit code 0 and 50 of 50 sync writes absent. The command named a shard's learner while the voter's process did not listen yet. Or the voter had been
rebuilt on another volume while the later survivors were down, and then started on its original one.

**Cause.** The command refused only where it had evidence of a later store. A starting process looks like a lost one, and no surviving disk need record a rebuild.

**Fix.** The controllers already resume each shard for which all candidates have returned, so whatever the command adds is unproven. It now continues a shard only with `--confirm-data-loss`,
and its refusal names the absent stores. That supersedes the confirmation for stores of earlier releases.

**Test.** `TestReadmissionBesideStartingNodeNeedsConfirmation` and `TestReadmissionOfStoreWithUnrecordedSuccessorNeedsConfirmation`.

**Cost.** A script that runs the command needs the flag.
