# `request_id_reused` had an unknown outcome outside sync

**Found by** a model-run independent test of 61ff0995, which introduced it for the CLI and the Go client.

**How it showed.** In async, the CLI exited with 6, which asks for a repetition that cannot succeed, instead of 1. The other rejections did not print the token that the manual says to add.

**Cause.** The [rule for earlier calls](late-call-without-token.md) covered every committed result that wrote nothing. But `not-applied` speaks for earlier calls only with a failed condition, addition or token.

**Fix.** The rule skips `request_id_reused`. The message of a rejection that lacks a token names the current one.

**Test.** `TestReusedRequestIDIsNotAppliedOutsideSync` and `TestRejectionWithoutTokenNamesToken`. `TestPausedProxyAppliesNoRejectedWriteAfterPromotion` repeats its write with the printed token.
