# A partly failed lookup discards the addresses of the peers

- **Found by** a model-run independent test.
- **Symptom.** The name servers failed the A queries, and answered the AAAA queries with no record. After a reset of all connections, every put failed until the name servers recovered.
- **Cause.** `resolve.Cache` discards the addresses of an absent name. Package net reports one although only one address family or search domain has said so.
- **Tried.** A resolver with `StrictErrors` confirmed an absent name (7fc7455e). A model-run test showed that an answer of REFUSED for the search domain still passed for one.
- **Fix.** A name keeps its addresses until a lookup returns others.
- **Test.** `TestOnlyOtherAddressesReplaceThoseOfName`.
- **Cost.** A deleted name is dialed at its last address, and its error is that of the connection.
