# An import ran through a promotion

Found by a model-run independent test of the clients.

## Symptom

An import exited 0 and counted 30,000 keys as written, although a promotion in its middle had dropped 8,192. Its output named no state ID.

## Cause

Each batch was retried through the promotion, and nothing compared the generations.

## Fix

An import that ends in another generation processes all lines, and then fails with the advice to repeat it. `import`, `restore` and `revert` report their `highest_state_id`, by which
the report of a later promotion applies to them.

## The same mistake elsewhere

Every call of `backup`, `restore` and `revert` names its generation, and the nodes refuse it in another.

## Test

`TestImportFailsAfterPromotion` in test/e2e/snapshots.

## Cost

An import also fails after a promotion that dropped nothing.
