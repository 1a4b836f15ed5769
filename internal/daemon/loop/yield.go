package loop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// maxUncontendedYieldDuration is the longest sched_yield that has run no work of another thread.
const maxUncontendedYieldDuration = 30 * time.Microsecond

// YieldProcessor implements env.ProcessorSharer. The kernel knows best whether a processor is contended, so it costs a
// machine with spare processors only one system call. Thread priorities would also slow a task that holds a lock.
func (l *Loop) YieldProcessor(timeout time.Duration) time.Duration {
	start := l.GetInstant()
	runtime.Gosched()
	for yieldedAt := start; ; {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It always succeeds on Linux.
		now := l.GetInstant()
		if now.Sub(yieldedAt) < maxUncontendedYieldDuration || now.Sub(start) >= timeout {
			return now.Sub(start)
		}
		yieldedAt = now
	}
}
