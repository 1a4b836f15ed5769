# Python reported an oversized request as outcome-unknown

**Found by** a model-run independent test.

**How it showed.** A request of over 8 MiB was repeated for a minute, and ended as `connection_failed`.

**Cause.** The server refuses it without reading the body, and the client read no response after its send had failed.

**Fix.** Both clients check the size first. Python also reads the response after a failed send, which covers a refusal for memory or for the role. It takes truncated headers as a broken connection, and its errors can be pickled.

**Test.** `TestPythonClientReadsRefusalOfOversizedRequest`, and the first row of clients/test/test_faults.py.

**Cost.** None.
