# Two exports were matched by the versions of their writes

- **Found by** a model-run independent test.
- **Symptom.** After a second promotion had dropped an `apply`, present puts were `changed`, and their resolution erased later writes. Other puts were false conflicts.
- **Cause.** A write that follows a part returns with a new version. Only a transaction with an addition was matched by its ID, and the order of renumbered keys compared the versions of writes.
- **Fix.** Every installed transaction is matched by its ID, and the order uses its position.
- **Test.** sim/transactions: `TestRenumberedWritesOfTwoExportsReturnOnce`.
- **Cost.** One record for each transaction that is in two exports.
