# A long audit log crashed the controllers

**Found by** a model-run independent review.

**How it showed.** With 4,200 events of 4 KiB, `twinkv history` or a promotion made controllers panic.

**Cause.** The transport panicked on a frame above 16 MiB, and the history and an image of the controllers' state are one frame each.

**Fix.** The transport sends a longer frame in parts of 16 MiB, up to 256 MiB, and logs and drops one beyond that. A full audit log has about 41 MB. A receiver of an earlier release closes the connection at such a frame, which its own release could not send either, so this does not wait for version 4.

**Elsewhere.** Frames between storage nodes are bounded by their senders. The gRPC client accepts 256 MiB, and a checkpoint of the controller log 64 MiB.

**Test.** `TestLargeControlFrameIsSentInParts`.

**Cost.** Other control frames to that one peer wait or are dropped while the parts are in transit.
