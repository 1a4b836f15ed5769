# The simulated operator never tried the only running node

- **Found by** `TestExportFromRetiredVoterNamesShard`, after an unrelated change had shifted the random numbers of its seed.
- **Symptom.** A request "did not succeed" within 2 minutes. All 15 attempts had gone to the three nodes that were paused or down.
- **Cause.** `retryAdmin` drew each node with replacement. This is a fault of the test, not of the product.
- **Fix.** It draws without replacement. The time limit is unchanged, and paused nodes still get requests.
- **Cost.** None.
