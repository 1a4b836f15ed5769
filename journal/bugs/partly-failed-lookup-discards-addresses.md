# A partly failed lookup discards the addresses of the peers

- **Found by** a model-run independent test.
- **Symptom.** The name servers failed the A queries, and answered the AAAA queries with no record. After a reset of all connections, every put failed until the name servers recovered.
- **Cause.** `resolve.Cache` discards the addresses of an absent name. Package net reports one although only one address family or search domain has said so.
- **Fix.** A resolver with `StrictErrors` confirms an absent name, with one lookup for each family. One strict lookup of both families was tried first, and still failed: a later empty answer replaces the error.
  The first lookup stays lenient, because `StrictErrors` would discard a valid A record when the AAAA query fails.
- **Test.** `TestPartlyFailedLookupIsNoAbsentName`.
- **Cost.** A lookup of an absent name takes three round trips instead of one. No format has changed.
