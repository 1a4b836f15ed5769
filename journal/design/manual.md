# A shorter manual

## Problem

docs/ had 67,000 words in 46 pages, and CHANGELOG.md 8,300. Each fixed bug had added a clause to the page of its feature, so an operator had to find the usual case among the rare ones.
The internals pages listed timeouts and thresholds far from the code that sets them. performance.md cited about 30 commits, and mixed three releases.

## Options

| Option | Result |
|---|---|
| Tighten the prose | The pages were already too compressed to read, so this was not tried |
| Delete the rare cases | They are true, and a maintainer needs them |
| Give each fact one home, by its reader | Chosen |

## Where each kind of fact lives

| Fact | Home |
|---|---|
| What a user or an operator must know and do, and the formats that they read or write | docs/ |
| Thresholds, algorithms, record layouts and the rare cases of a command | The `doc.go` of the package |
| The flags of a command | `--help` |
| The tests of each promise | [test/PROMISES.md](../../test/PROMISES.md), and [test/sim/README.md](../../test/sim/README.md) for the random tests |
| Commits of runs, and comparisons between releases | [Published figures](../runs/published-figures.md) |
| Every correction of each release | [Release details](../runs/release-details.md) |

The first pass also moved the export's fields, the backup format, the promotion report and the workload file to `doc.go`. They came back, because users read or write those without the source.

A run on real processes settled one contradiction. After a promotion, a get at an earlier snapshot or time fails with `snapshot_expired`, while `revert` to that time works.
