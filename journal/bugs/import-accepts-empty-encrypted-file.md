# `import --decrypt-with` accepted an empty file

**Found by** a model-run independent test of the operator's tools.

**How it showed.** An encrypted export that was truncated to 0 bytes imported 0 keys, with exit code 0.

**Cause.** Input without the header of the format counts as plain text.

**Fix.** With an identity, empty input is refused, also by `dr reconcile apply`.

**Test.** `TestEncryptedExportImports`.
