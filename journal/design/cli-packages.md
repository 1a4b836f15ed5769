# Packages of the command line

**Problem.** `internal/cli` was one package of 7,700 lines. Its `init` functions registered commands in global lists, every group added methods to one `globalFlags`, and
procedures such as the readmission, the rejoin and all waits took a `*cobra.Command`.

**Choice.** `cli/dr`, `cli/dev`, `cli/backup` and `cli/keys` import `cli/cmdutil` and not each other. Each lists its commands explicitly. The procedures are methods of
`ops/adminclient.Client`, whose errors carry a class (`ErrUnreachable`, `ErrInvalidRequest`, `ErrUnknownOutcome`) from which `cmdutil.GetExitCode` derives the exit code.
The `--help` of all 104 commands was equal before and after.

**`core/tomltable` stays.** The strict decoding of `go-toml` finds unknown keys and wrong types, but users would lose three things:

- `config check` reports every mistake of a file in one run. The decoder stops at the first wrong type.
- A mistake names its entry and value, such as `node[east-7].peer_address = 5`, which the `mistakes` of `config check -o json` have as fields. The decoder gives a line and a Go type.
- An unknown key lists the valid ones of its table.

The library already does all parsing. The ranges, units and defaults would remain as code beside the structs.
