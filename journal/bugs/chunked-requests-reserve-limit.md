# Small chunked requests were refused as overloaded

**Found by** a model-run independent test of the clients.

**How it showed.** With 64 connections that sent transactions of 50 bytes without a `Content-Length`, 6 to 11% got 429.

**Cause.** A body without a declared size reserved its whole limit, 8 MiB, so 32 requests took all buffer memory.

**Fix.** Such a body is charged as its bytes arrive.

**Elsewhere.** A proxy shares the code. gRPC already counts received bytes.

**Test.** `TestChunkedBodyIsChargedByItsSize`.

**Cost.** A large chunked request that does not fit is refused during its transfer, instead of before it.
