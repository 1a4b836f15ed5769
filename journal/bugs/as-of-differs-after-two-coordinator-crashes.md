# One time selected different snapshots after two coordinator crashes

**Found by** an independent test of the catalog's commit rule (model-labelled).

**How it showed.** Two coordinators were killed in turn, each just after a periodic snapshot. One `as_of` then returned different values through different nodes.

**Cause.** The first had the records 5 and 6, and the second 5 and 7. The first returned and committed 6 with 8. The second fetched only what followed 7, so it never got 6.
A node that had received both kept 6 marked as uncommitted.

**Fix.** A node that lacks the predecessor of the received records, or has marked it, fetches again from its own previous record. It inserts or unmarks what the longer catalog has.

**Elsewhere.** Pushed and fetched records take the same path. From the code, the gap remains if the catalogs have no common record, or diverge for 1024 epochs.

**Test.** `TestFetchCompletesCatalogAfterTwoCoordinatorCrashes`.

**Cost.** One more round trip in this case. No format changes.
