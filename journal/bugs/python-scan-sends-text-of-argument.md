# A Python scan with `end=None` or a `bytearray` returned no key

**Found by** a model-run independent test of the clients.

**How it showed.** 0 of 10 keys, without an error.

**Cause.** `urlencode` applies `str` to other types, so the server got `end=None`.

**Fix.** Scans and feeds convert their keys like every other call. A buffer is sent as its bytes, and any other type raises `TypeError`.

**Test.** `test_scan_takes_only_text_and_bytes`.
