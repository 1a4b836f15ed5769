# Canceled gRPC calls leaked buffer memory

**Found by** a model-run independent test of the guards, and one of the clients.

**How it showed.** After gets of large values had timed out, an idle node refused large requests of all clients until that connection closed.

**Cause.** A response was charged to its connection, and released as bytes were written. The library discards the response of an ended stream without writing it.

**Fix.** The charge belongs to the HTTP/2 stream, and ends with its last byte, its trailers or its reset. The library does not expose stream IDs, so the read buffer moved below the meter: the newest HEADERS frame is then that of the call being admitted. Releasing through the library's buffer pool was rejected, because `preprocessData` of gRPC 1.85 drops the data of an ended stream without freeing it.

**Elsewhere.** Received bytes were already counted by stream. HTTP handlers and batches release their reservation in a deferred call.

**Test.** `TestCanceledCallsReleaseTheirResponses`.

**Cost.** Two locks for each received frame, instead of one for each read of the socket.
