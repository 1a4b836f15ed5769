# The package lacked the examples, and its manual had broken links

**Found by** a model-run independent test of the operator's manual.

**How it showed.** The installed manual referred to a feed consumer that the package did not have, and 27 of its links were broken. `make dist` also shipped what `pip install ./clients/python` had left behind.

**Cause.** The archive copied whole directories, and only those that existed when its rule was written.

**Fix.** `deploy/copy-manual` adds the examples, omits build output, and replaces each link into the repository by its path.

**Test.** The CI step `package` resolves every relative link of the installed manual.
