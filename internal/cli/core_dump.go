package cli

import (
	"os"

	"golang.org/x/sys/unix"
)

// disableCoreDumps keeps the TLS keys and values in a server's memory out of any core file. RLIMIT_CORE does not suffice,
// because Linux ignores it when core_pattern names a program.
func disableCoreDumps() error {
	return os.NewSyscallError("prctl(PR_SET_DUMPABLE)", unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
}
