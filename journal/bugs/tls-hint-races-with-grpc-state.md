# A plaintext call sometimes lacked the hint that the endpoint needs TLS

**Found by** a run of CI under the race detector.

**Cause.** gRPC fails the waiting calls before it publishes the state of the connection, which the hint reads.

**Fix.** The check waits until the connection has left the state `Connecting`.

**Test.** `TestPlaintextCallNamesTLSOnlyIfServerAcceptsConnection` failed in 6 of 6,000 runs with `-race`, and now in none.
