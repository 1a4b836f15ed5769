# An applied write exited as not applied if stdout failed

**Found by** a model-run independent test of the clients.

**How it showed.** With stdout on a full disk, `put`, `delete`, `txn` and `batch` applied their write and exited with 1.

**Cause.** Every command returned the error of printing its result as its own failure.

**Fix.** `printResult` records that error, and the command continues to its own outcome. A command that otherwise succeeded exits with the new code 7.

**Elsewhere.** All commands print through `printResult`, so `import`, `restore`, `revert` and the operator commands had the fault too, and some hid their conflicts behind it. `scan`, `export` and `status --watch` change nothing, and still stop at the first failed write.

**Test.** `TestExitCodeSurvivesFailingStdout`.

**Cost.** A new exit code.
