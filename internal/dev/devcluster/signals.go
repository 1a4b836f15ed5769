package devcluster

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// signalProcesses sends signals to the running targets at nearly the same instant, then calls wait for each.
func (c *Cluster) signalProcesses(targets []string, wait func(*processHandle) error, signals ...unix.Signal) error {
	processes, err := c.selectProcesses(targets)
	if err != nil {
		return err
	}
	var handles []*processHandle
	for _, process := range processes {
		handle, openErr := openProcess(c.getIdentityPath(process.Name))
		if err = errors.Join(err, openErr); handle != nil {
			defer handle.release()
			// The link process calls this when its owner exits, and then exits by itself.
			if handle.stat.PID != os.Getpid() {
				handles = append(handles, handle)
			}
		}
	}
	for _, signal := range signals {
		for _, handle := range handles {
			err = errors.Join(err, handle.sendSignal(signal))
		}
	}
	for _, handle := range handles {
		err = errors.Join(err, wait(handle))
	}
	return err
}

func (c *Cluster) killLocked(ctx context.Context, targets []string) error {
	return c.signalProcesses(targets, func(handle *processHandle) error { return handle.waitForExit(ctx) }, unix.SIGKILL)
}

// KillProcesses sends SIGKILL to the targets and waits until they are gone.
func (c *Cluster) KillProcesses(ctx context.Context, targets ...string) error {
	return c.runLocked(func() error { return c.killLocked(ctx, targets) })
}

// TerminateProcesses shuts the targets down gracefully and waits until they are gone.
func (c *Cluster) TerminateProcesses(ctx context.Context, targets ...string) error {
	return c.signalProcesses(targets, func(handle *processHandle) error { return handle.waitForExit(ctx) }, unix.SIGTERM, unix.SIGCONT)
}

// PauseProcesses sends SIGSTOP to the targets and waits until they have stopped.
func (c *Cluster) PauseProcesses(ctx context.Context, targets ...string) error {
	return c.signalProcesses(targets, func(handle *processHandle) error {
		return pollUntil(ctx, time.Millisecond, func() (bool, error) {
			_, stat, _ := identifyProcess(handle.stat.PID)
			return isPaused(stat) || handle.pollExit(0), nil
		})
	}, unix.SIGSTOP)
}

// ResumeProcesses sends SIGCONT to the targets.
func (c *Cluster) ResumeProcesses(_ context.Context, targets ...string) error {
	return c.signalProcesses(targets, func(*processHandle) error { return nil }, unix.SIGCONT)
}

// WaitForExit waits until the process called name has stopped by itself.
func (c *Cluster) WaitForExit(ctx context.Context, name string) error {
	return c.signalProcesses([]string{name}, func(handle *processHandle) error { return handle.waitForExit(ctx) })
}
