# An ordered scan repeated empty pages beside multi-tag deletes of a queue's head

- **Found by** a model-run independent test of 442095aa. [Scans beside transactions](../design/scans-beside-transactions.md) had caused it before any release.
- **How it showed.** `twinkv scan PREFIX --limit 1` took 0.4 to 10 s with a round trip of 5 ms, and was unfinished after 15 s at 4,000 deletes/s.
- **Cause.** Placeholders filled the limit and resolved to absent keys. The next page met the placeholders of the new head.
- **Fix.** A page that ends without an item before its soft deadline continues without placeholders, so its shards [wait under a hold](queue-head-scan-starves.md).
- **Tests.** `TestPageOfOnlyDeletedPlaceholdersIsRepeatedWithoutThem`. `TestGrowingPagesReturnEachKeyOnceAndTheirCursorsResume` resumes with limit 1 again, but passes without the fix too.
