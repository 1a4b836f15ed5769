# A client sent plaintext beyond loopback without permission

**Found by** a model-run review of the code.

**Symptom.** A client with a loopback endpoint, such as a tunnel, used the other addresses of the shard map without TLS or `AllowPlaintext`.

**Cause.** Only the configured endpoints were checked.

**Fix.** The client applies the same check to each shard map, and `Connect` names the node.

**The same mistake elsewhere.** The operator commands that dial the addresses of a status do not check them.

**Tests.** client: `TestShardMapBeyondLoopbackNeedsTLS`.

**Cost.** Such a client must set `allow_plaintext`.
