# Two overlapping backups made their chain unrestorable

**Found by** two model-run independent tests.

**How it showed.** Both runs exited with 0 and continued the same base. `restore 'CHAIN/*'` then refused the chain for good.

**Cause.** `makeChain` accepted only a linear set.

**Fix.** It follows the bases of the newest backup, and omits a branch whose own base is present. Object storage has no lock that could exclude the overlap.

**A regression.** A model-run test found that `backup verify` then passed a damaged backup on an omitted branch. It now compares those files with their checksums.

**Test.** `TestChainFollowsNewestBranch` and `TestVerifyReadsOmittedBranch`.
