# A replayed rejection had no `Twinkv-Replayed`

**Found by** a model-run review of the code.

**Symptom.** The repetition of a write whose condition had failed looked like a new evaluation.

**Cause.** The client's error dropped the flag of the result.

**Fix.** `client.Error.Replayed` carries it, and the HTTP server sets the header.

**The same mistake elsewhere.** No other interface documents the flag for errors.

**Tests.** server: `TestReplayedRejectionHasHeader`.

**Cost.** None.
