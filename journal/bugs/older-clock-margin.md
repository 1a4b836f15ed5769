# A promotion during an upgrade could use an older clock margin

**Found by** a model-run independent review, as a suspicion. A unit test confirmed it.

**Symptom.** If only nodes of cluster version 2 had received a higher `clock_margin`, the stop time was checked with the lower one.

**Cause.** Those nodes report no version of their settings, so at equal topology versions the others won.

**Fix.** The evidence uses the largest margin among the settings that cannot be ordered.

**Elsewhere.** No other setting enters the verdict. The new generation can still start with the settings from before that last change, as it does if no secondary node received it. A hold then stays in force.

**Test.** `TestEvidenceUsesLargestMarginOfUnorderedSettings`.

**Cost.** None.
