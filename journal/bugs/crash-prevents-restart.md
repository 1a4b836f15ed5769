# systemd did not restart a crashed server

**Found by** a model-run independent test of the guards.

**How it showed.** After a failed allocation, SIGABRT or a panic, a server exited with 2 and stayed down.

**Cause.** The Go runtime and a configuration error share exit code 2, which the units list in `RestartPreventExitStatus`.

**Fix.** The units set `GOTRACEBACK=crash`, so the runtime ends the process with SIGABRT. It is not set in the binary, because only the units also rule out a core dump with keys and values.

**Elsewhere.** All four units had the setting.

**Test.** `TestUnitsRestartCrashedProcess`.

**Cost.** A crash prints every goroutine. Operators must install the new units.
