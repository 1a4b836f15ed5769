# A closed pipe hid the exit code

Found by a model-run independent test of the fixes to restore and revert.

## Symptom

With a closed pipe as stdout, a command applied its writes and was ended by SIGPIPE, instead of exiting with 7 or with the code of its conflicts.

## Cause

The Go runtime ends a process at such a write, unless it has subscribed to the signal.

## Fix

`printResult` subscribes before it writes.

## The same mistake elsewhere

`scan` and `export` change nothing, and still end silently. A closed stderr can still end a command at a progress line, like any other interruption.

## Test

`TestExitCodeSurvivesClosedPipe` in test/e2e/snapshots.

## Cost

A long table that is piped into `head` now gives a message on stderr.
