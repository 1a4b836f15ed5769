# A command that repeats a large key blocks other clients

- **Found by** a model-run independent test.
- **Symptom.** A batch of 20 transactions, each of which deleted a key of 1 MiB 10,000 times, took each replica 20 s. Another client's writes timed out.
- **Cause.** A command reads the record of each write before its first change, a record in the write buffer has its whole body, and none above 8 KiB was cached. Only repeated conditions had a remedy of their own.
  Many commands with a failing condition on such a key, or with an addition to it, copied the value likewise.
- **Fix.** A storage batch keeps the header of each large record that it has read, and an addition reads no large body. The batch then took 0.9 s, and the other client's slowest write 0.2 s.
- **Test.** `TestRepeatedKeyDoesNotCopyLargeValueAgain`.
- **Cost.** An addition decodes its header once more. No result or format has changed.
