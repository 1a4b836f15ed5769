# A salvaged counter lost its ttl

**Found by** a model-run independent test of key expiry.

**Symptom.** A counter with a `ttl` was unreadable on every replica. The salvage rebuilt it from the result of a later `add`, as a permanent key, and listed nothing.

**Cause.** An `add` without a `ttl` inherits the key's expiry. The salvage replaced it by a put of the sum, which clears the expiry, even if the earlier value was readable.

**Fix.** The replay inherits the expiry from the earlier value. If that is unknown, each replica's expiry index tells whether the key had a deadline. A
permanent counter is recovered as before. One that may have had a deadline is listed as lost, because no record has its `expires_at`.

**The same mistake elsewhere.** The other callers of `Write.SetCounter` take the expiry from the stored value or from the entry's effect.

**Test.** kv: `TestSalvageMakesNoCounterPermanent`.

**Cost.** Such a counter is deleted after the operator's confirmation. A survey with expiring unreadable keys has one more field, which an earlier
`twinkv salvage` refuses as malformed.
