# A JSON batch within the documented limits was refused

**Found by** a model-run review of the code.

**Symptom.** A batch of 10,000 transactions with four writes each failed as `limit_exceeded`.

**Cause.** A fixed limit of 40,000 list elements bounded the memory of decoding.

**Fix.** The server reserves memory for each element, as for gRPC. The remaining limit of 850,000 exceeds the valid elements that 8 MiB of JSON can
hold.

**The same mistake elsewhere.** A single transaction has at most 20,000 valid elements.

**Tests.** server: `TestJSONBatchMayHaveManyWritesInEachTransaction`.

**Cost.** A batch of over 200 elements can be refused as `overloaded` while buffer memory is exhausted.
