# One failure on a saturated link starts async (open)

- **Found by** a model-run independent test of the last corrections.
- **Symptom.** Clients offered twice the link's capacity. A killed secondary node, or a cut of 0.6 s, started async. At 70% of the capacity, the killed node did not.
- **Cause**, from reading. The byte window does not apply for `max_write_stall` after a peer fails, so the excess enters the link.
- **Fix.** None was attempted.
- **Test.** sim: `TestKnownIssueNodeFailureOnSaturatedLinkStartsAsync`.
