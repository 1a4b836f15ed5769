# Checking histories of millions of operations

## Problem

A reference run of ten minutes has 36 million operations. Its hottest key takes about 1,250 writes/s, and 12,000/s in the `hot-key`
workload, so a 4 s stall makes 5,000 to 48,000 operations on one key concurrent. A linearizability search is exponential in that number.

## Options

| Option | Result |
|---|---|
| Porcupine's search on each key, with a plain register | Not built for production. It is the reference in `TestCheckAgreesWithExhaustiveSearch`, at up to 128 operations of which about 8 overlap |
| The same, with a model that requires increasing versions | Rejected by reading Porcupine's source. A wrong guess still explores every increasing subsequence, and each step copies a bit set of one bit per operation, so memory is quadratic |
| Derive the order from the versions, and let Porcupine check it in windows of 64 | Chosen. One million records of 500,000 keys take 0.35 s on 32 cores (`BenchmarkCheck`); 100,000 concurrent operations on one key are a unit test |

Writes are ordered by version, and each read follows its write. Two things have no version. An operation that found the key absent goes
into the last absent gap that it can reach, which delays the fewest others. A write with an unknown outcome gets its version from a get
that returned its value; if none did, it is a token that can explain one otherwise unexplained version or absence. The token ignores its own
condition and call time. That can accept a wrong history but never reject a correct one, and it avoids a search.

Without unknown outcomes the verdict equals that of the exhaustive search, on mutated random histories.

## Wrong guess

I expected the read-back alone to expose a partly applied transaction with an unknown outcome. A seeded fault showed otherwise: the read-back
visits the debit key before the outbox key, and the transaction may legally commit between the two reads. The keys of unknown writes are now read
twice, and a value seen in the first pass binds all keys of its transaction in the second.

## Pacing

`time.Sleep` in an idle Go process wakes on a millisecond boundary of `epoll_wait`, which would add about 0.5 ms to every latency that counts from the
scheduled start. The generator calls `nanosleep` for at least 100 µs instead. At 60,000 operations/s against a client that answers at once, the median
send delay is 0.10 ms and the process uses 4.5 to 5.1 µs of CPU per operation, history included (`BenchmarkReferenceRate`, on a busy machine).
