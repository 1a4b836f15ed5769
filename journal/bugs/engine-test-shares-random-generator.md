# A concurrent test of the engine shares its random generator

**Found by** CI: the race detector failed `TestReadsRunBesideBackgroundWork`. Seven of eight series of 25 runs then showed the same race.

**Cause.** The harness shuffles the parallel parts of a flush with the generator from which the test draws its actions. This test flushes in another goroutine. Every reported race was on that generator, none in the engine.

**Fix.** The generator's source has a mutex, so every seed draws the same numbers as before. 300 runs of the engine's concurrent tests under the race detector pass.
