# A second forced recovery could reuse the versions of the first

**Found by** a model-run review, as a suspicion.

**How it showed.** In a simulation, the only survivor of a second loss had never heard of the first recovery, and continued with the same recovery number.

**Cause.** The number was derived from the chosen log alone.

**Fix.** The controllers reserve it, as they do for an import. A log from before a recovery also ranks below every later one, whatever its length.

**Elsewhere.** A partner that missed a promotion's forced entry reused the first number of the generation. The reservation skips that one.

**Test.** `TestRecoveryFromSupersededReplicaUsesNewVersions`; mutation `forced-recovery-number`.

**Cost.** One change in the controllers for each batch of shards. A rerun that chooses another store uses up one of the 15 numbers.
