# The restore of a backup from after several prefix restores hung

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** After 10 runs of `restore --prefix --overwrite`, the restore of a backup of 30,600 keys used 233 s of CPU. After 30 it was killed at 90 s.
- **Cause.** The command computed the scope of each request ID anew, in a time that grew with the fourth power of the earlier restores.
- **Fix.** It computes one scope for all IDs that the same rewinds cover, and skips repeated and unrelated prefixes. The case with 30 restores took 47 s, with 6.5 s of CPU, in one run on a busy machine.
- **Elsewhere.** Nodes evaluate a retry with the same function, whose results are unchanged. Each prefix restore still imports all request IDs of its backup, because a record has no keys:
  that backup had 931,080. They expire as usual.
- **Test.** backup: `TestScopesAreNotComputedForEachRequest` and `TestCachedScopesEqualComputedScopes`.
- **Cost.** None.
