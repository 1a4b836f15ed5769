# One linear runbook, and commands that stop waiting

## Problem

- The disaster drill spanned three pages. The runbook ran `dr promote` and only then mentioned `--consistent`, which cannot be chosen afterwards.
- `dr rejoin` waited for 0 unsettled shards. Beside a dead node those stay unsettled until `repair_after`, so it hung for 5 minutes in a cluster that was in sync.
- `dr switchover` directly after the rejoin failed with "replicas are moving: rebalancing" (8 nodes, 1,024 shards). Balancing starts only in sync, which is when the rejoin returns.
- Reading the other waiting commands showed the same class. None had an exit for a canceled drain, a rejoin during maintenance, a site without a majority, or a lost controller.

## When a wait ends

| Option | Judgment |
|---|---|
| A total timeout | A rejoin of terabytes takes hours, so any default is wrong for some cluster |
| Fail as soon as a node is down | Breaks the runbook, which starts a site and runs the command at once. Most work also finishes beside a dead node |
| Fail once the status has shown one unchanged blocker for 30 s | Chosen. A blocker is a fault that needs an operator, and its text includes the figures of progress |

The controller continues the work, so a wrong guess costs one repeated command.

## The refused switchover

| Option | Judgment |
|---|---|
| `dr rejoin` also waits for the rebalancing | The planner may start after the last poll, and an operator who does not fail back waits for nothing |
| The controller queues the request | An interrupted command would leave a switchover that starts hours later |
| The command waits after a transient refusal, and repeats the request | Chosen. Controller and command share `FindSwitchoverBlocker`. A dead node or a mode other than sync is still refused at once |

## Printed commands

They go to stderr, because stdout is JSON or the export itself. They repeat the program path and the connection flags, but not `--output`.
No node knows where the old disks are mounted, so that one argument is a shell variable with `:?`. `dr reconcile` finds the name of its
output by resolving `/dev/stdout`. `dr coverage` offers the fence only while no controller leader answers, and always with `--no-evidence`, which cannot give a false verdict.

The first quoting library, `mvdan.cc/sh`, put `a!b'` in double quotes. That is right in a script, but an interactive Bash expands its history there.
`shellescape` uses single quotes. Control characters get `$'...'`, so that they do not reach the terminal.
