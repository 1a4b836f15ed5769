# `import` wrote the keys of a truncated encrypted pipe

**Found by** a model-run independent test.

**How it showed.** It replaced 1,993 keys before it failed, although the manual promises that such a file changes none.

**Cause.** Only a regular file was checked first, and a truncation shows at the end.

**Fix.** Encrypted input that is no regular file is first copied, still encrypted, to a temporary file without a name.

**Test.** `TestEncryptedExportImports`.

**Cost.** Space for the input in `TMPDIR`.
