# The ledger example could debit a payment that it had refused

- **Found by** an independent model-run test of the clients, from reading. The test below confirms it on real processes, with a repeated call in place of a delayed one.
- **Symptom.** An attempt times out in a paused node, the next gets `errInsufficientFunds`, the account receives money, and the first attempt then succeeds.
- **Cause.** Each attempt had a generated request ID. The debit record makes a success idempotent, but a rejection writes no record.
- **Fix.** The key of the debit record is also the request ID, so the shard replays the rejection.
- **Elsewhere.** A credit has no rejection that its caller reports. The Java and Python payments already choose their IDs.
- **Test.** `TestDelayedPaymentStaysRejected` in examples/ledger.
- **Cost.** A refused payment needs a new payment ID to be tried again.
