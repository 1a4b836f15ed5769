# `import` called a key that expired during it a conflict

**Found by** a model-run independent test of the clients.

**Symptom.** An import over 20,000 expiring keys said that 28 had kept a different value. Those keys were absent.

**Cause.** The put failed because the key existed, and the key expired before the comparison or the renewal. Neither step returned to the put.

**Fix.** Such a line starts again, with a new request ID. Only a key that changes in each of four rounds counts as a conflict.

**The same mistake elsewhere.** `restore` and `revert` compare within one command, under a pause of the expiry.

**Test.** `TestImportWritesKeyThatDisappearsBeforeItsComparison`.

**Cost.** None.
