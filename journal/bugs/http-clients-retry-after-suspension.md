# Python and Java could send an attempt after the deduplication window

**Found by** a model-run review.

**How it showed.** By reading, and then with a mock clock.

**Cause.** The window was measured on the monotonic clock, which stops while a machine is suspended. It was also checked before the handshake, which only the caller's `call_timeout` bounds.

**Fix.** The window ends on either clock. Python checks it after the handshake, and Java cancels a call at its end.

**Test.** In clients/test/test_retries.py: `test_cases` with the case "nor if the machine was suspended" for both clients, and `test_suspension_during_handshake_ends_window` for Python. A slow handshake of Java has no test.

**Cost.** A forward step of the wall clock can cause `retry_expired`.
