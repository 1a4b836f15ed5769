# A shallow copy of a Python transaction shared its recovery token

**Found by** a model-run independent test.

**How it showed.** A transaction was rejected in async. After a promotion its `copy.copy` took the new token, and a further commit of the original was applied.
A pickle of the previous client failed with `AttributeError`.

**Cause.** Both objects had one `_document`. Unpickling set only the stored attributes.

**Fix.** `__setstate__` copies the document, and takes missing attributes from a transaction with the caller's request ID. Java transactions cannot be copied or serialized.

**Test.** `test_shallow_copy_has_its_own_recovery_token` and `test_pickle_of_earlier_release_can_be_committed` in clients/test/test_retries.py.
