# The retention workload grew the store when updates were late

**Found by** a repeated run of the tests under the race detector, on an overloaded machine.

**How it showed.** `TestPaymentRetentionKeepsStoreSizeConstant` once ended with 2,773 records instead of 2,000.

**Cause.** A compare-and-swap without a due update created a record. While answers were late, `payment-retention` thus created two
records for each delete, and the deletes removed the excess only slowly.

**Fix.** In a workload with deletes, such a compare-and-swap deletes an excess record first. The test is unchanged.

**Elsewhere.** The other workloads have no deletes of records, and promise no constant size through them.

**Test.** `TestPaymentRetentionKeepsStoreSizeWithoutDueUpdates`.

**Cost.** None for the product.
