# `apply` and `upgrade finalize` advised a removal of the old site, which is impossible

- **Found by** an independent model-run test of the operator's tools, on real processes.
- **Symptom.** After a promotion under cluster version 3, a refused `apply` said "Rejoin or remove the old site", and `upgrade finalize` said "start or remove" its members. `node remove` refused the last ones.
- **Cause.** Both messages ignored that a site must keep two storage nodes and a controller. Neither said that a site can rejoin on empty disks.
- **Fix.** Both give `controlpb.RejoinAdvice`: start the site on its old disks or on empty ones, and run `dr rejoin`. On real processes, `finalize` and `apply` succeeded after each of the two.
  `finalize` still requires the fenced site, because a process that does not answer may have any binary.
- **Elsewhere.** The refusal of a `ttl` below cluster version 3 had the same advice. The other "start or remove" messages concern single nodes, for which `node remove` says to add one first.
- **Test.** `TestRefusedApplyAndFinalizeAdviseRejoinOnEmptyDisks` in test/sim follows the advice to its end.
- **Cost.** None. Such an export still waits until a second site runs, unless the promotion held writes.
