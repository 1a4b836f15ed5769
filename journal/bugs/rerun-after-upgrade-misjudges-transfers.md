# A rerun of `apply` after an upgrade took applied transfers for retained parts

**Found by** a model-run independent test.

**How it showed.** Version 5 had put 100 transfers back. After the upgrade a dry run listed 87 as `parts_missing`, and a rerun lowered the report's count from 201 writes to 88.

**Cause.** Version 5 stores the request ID of a reapplied transaction like that of a retained part. `CheckPart` trusted that before it read the mark of the execution.

**Fix.** The home's mark takes precedence.

**Test.** `TestHomeFindsTransactionThatVersion5HasReapplied`.

**Cost.** Up to three more reads for a retained part.
