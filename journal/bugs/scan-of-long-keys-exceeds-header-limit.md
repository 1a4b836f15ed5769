# A scan between long keys exceeded the HTTP header limit

**Found by** a model-run independent test.

**How it showed.** A Java scan with a prefix and bounds of 4,000 bytes failed at its second page. Binary keys did the same in Python.

**Cause.** Java escaped every byte, and the limit of 32 KiB was below three escaped keys and a cursor.

**Fix.** Java leaves letters and digits unescaped, and the HTTP limit is 64 KiB.

**Test.** `test_scan_between_longest_binary_keys` in `clients/test/test_cluster.py`, and `checkScanBetweenLongestKeys` in Java.

**Cost.** A connection can hold 32 KiB more while its headers arrive.
