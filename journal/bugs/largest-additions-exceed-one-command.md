# A transaction of 10,000 additions near 4 MiB could not be put back

- **Found by** a model-run independent test. Version 5 has it too.
- **How it showed.** With 10,000 conditions and sums of 13 digits, `apply` listed a false `key_changed`, and each `--apply` exited with 1.
- **Cause.** The sums and versions of the export exceeded the 240 KiB that a command allowed for them. The transaction became a job, which cannot have additions.
- **Fix.** The allowance is 80 bytes for each write and condition. The smaller one dated from the size limit of a gRPC request, and larger requests are now sent in parts.
- **Test.** `TestLargestAdditionsAndConditionsReturn`.
