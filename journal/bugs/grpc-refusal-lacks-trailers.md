# Some gRPC refusals lacked their trailers

**Found by** a model-run independent test of the clients.

**Symptom.** Calls beyond the limit of 16,384 had no `twinkv-outcome`, so callers took them for unknown outcomes.

**Cause.** The library sends no trailers with an error of the function that admits a call.

**Fix.** That function marks the call, and the KV service's handler refuses it before it receives the request.

**The same mistake elsewhere.** Role refusals took the same path. Health watches and reflection streams could fill all call slots, and now get half.

**Tests.** server: `TestCallBeyondLimitHasTrailers`, `TestHealthWatchesLeaveCallSlotsFree`.

**Cost.** A refused call briefly occupies a goroutine.
