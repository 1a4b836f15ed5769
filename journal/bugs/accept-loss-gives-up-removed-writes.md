# The runbook gave up writes that the promoted site still stored

**Found by** a model-run independent test of disasters.

**How it showed.** The primary site was destroyed during a catch-up, and the promotion removed 200 payments that had reached the secondary site. The runbook said to run `dr accept-loss` if no disk
survives. All 200 stayed absent, and the shards deleted their copy.

**Cause.** One confirmation covered two losses: the writes of the destroyed disks, and the removed writes, which need no old disk. No test executed that sentence of the runbook.

**Fix.** `Ledger.AcceptLoss` refuses while a selected promotion has an unapplied removal, and names the commands that put it back. `--discard-removed-writes` gives them up on purpose, which an
unreadable removal needs. The runbook has a section that applies them first.

**Test.** `TestAcceptanceIsRefusedWhileRemovalIsUnapplied`, and `TestPrimaryLossWithoutDisks`, which executes the section.

**Cost.** A script that accepts such a loss needs the flag.
