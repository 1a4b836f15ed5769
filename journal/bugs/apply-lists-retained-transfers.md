# `apply` listed whole transfers as conflicts

- **Found by** a model-run independent test.
- **Symptom.** After the loss of a site in sync, hundreds of present transfers were `parts_missing` or `changed`. The action of the manual booked them twice.
- **Cause.** A leader sends an entry before it stores it, so the secondary site can have a decide or a resolve step that no old disk has. The export then lists the intent, and only a part that the promoted site wrote after the promotion had a record.
- **Fix.** Each part looks up its request ID or its receipt, in the [pinned request IDs](../design/request-pins.md). An exported part has the fingerprint that locates the receipt. A later run closes a conflict whose parts it finds present.
- **Elsewhere.** A delayed prepare can store the intent of a written part again. If the export has that intent, the earlier receipt makes it `possibly_applied`.
- **Test.** sim/transactions: `TestTransferOfRetainedEntriesIsPresent`, `TestPartWithoutFingerprintIsPossiblyApplied`. sim/recovery crashes the primary site with hung logs, and requires that a listed transfer is absent.
- **Cost.** One field in the export and in the entry.
