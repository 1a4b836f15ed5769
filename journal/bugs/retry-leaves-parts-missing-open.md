# A retry left a `parts_missing` conflict open

- **Found by** a model-run random recovery, through the check that a listed transfer is absent.
- **Symptom.** A run without one export listed a transfer, and its client's retry then succeeded. A later `apply` skipped it, but the conflict stayed, with the advice to correct it in the application.
- **Cause.** A run ended at the home's answer that the transaction is present, and a resolution refused such a conflict without asking the home.
- **Fix.** Both close the conflict if the home has executed the whole transaction.
- **Test.** sim/transactions: `TestRetryClosesConflictOfMissingParts`.
- **Cost.** One entry for each such conflict.
