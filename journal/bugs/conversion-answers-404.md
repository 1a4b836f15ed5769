# A converting node answered 404 for existing keys

**Found by** a model-run independent test of the upgrade.

**How it showed.** While a node converted its store, `GET /v1/kv/KEY` had the status of an absent key.

**Cause.** During the conversion the HTTP port has only the monitoring routes, and any other path is `unknown_path`.

**Fix.** A process without data answers every path below `/v1/` with 503 `unavailable`.

**Elsewhere.** Controllers and the arbiter share that handler and had the same answer. A node that is not admitted already answered 503.

**Test.** `TestProcessWithoutDataReportsNoKeyAsAbsent`.

**Cost.** None.
