# A gRPC client accepted the arbiter's certificate at a node's address

**Found by** a model-run independent test.

**How it showed.** `twinkv status` opened a connection to a mock with that certificate.

**Cause.** One verification accepted both server roles. Only stream and peer connections checked the role afterwards.

**Fix.** Each dial states the role that it expects, and the handshake checks it. The separate later check is deleted.

**Test.** `TestGRPCDialerAcceptsOnlyExpectedServerRole`.

**Cost.** None.
