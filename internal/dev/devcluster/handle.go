package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// processIdentity names one process for all time, although its PID may be reused.
type processIdentity struct {
	PID       int    `json:"pid"`
	StartTick uint64 `json:"start_tick"`
	BootID    string `json:"boot_id"`
}

var readBootID = sync.OnceValues(func() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
})

func identifyProcess(pid int) (processIdentity, procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return processIdentity{}, procfs.ProcStat{}, err
	}
	stat, statErr := process.Stat()
	bootID, bootErr := readBootID()
	return processIdentity{PID: pid, StartTick: stat.Starttime, BootID: bootID}, stat, errors.Join(statErr, bootErr)
}

// processHandle is a pidfd, so a signal can reach only the process that it was opened for.
type processHandle struct {
	fd int
	// stat was read when the handle was opened.
	stat procfs.ProcStat
}

// openProcess returns nil if the process that the file at path identifies is not running.
func openProcess(path string) (*processHandle, error) {
	var identity processIdentity
	if err := readJSON(path, &identity); err != nil {
		return nil, ignoreErrors(err, os.ErrNotExist)
	}
	fd, err := unix.PidfdOpen(identity.PID, 0)
	if err != nil {
		// EINVAL and ENOENT mean that the PID now belongs to a thread.
		return nil, ignoreErrors(os.NewSyscallError("pidfd_open", err), unix.ESRCH, unix.EINVAL, unix.ENOENT)
	}
	// The identity is compared after the descriptor is open, so both belong to the same process.
	current, stat, err := identifyProcess(identity.PID)
	handle := &processHandle{fd: fd, stat: stat}
	if err != nil || current != identity || handle.pollExit(0) {
		handle.release()
		return nil, ignoreErrors(err, os.ErrNotExist, unix.ESRCH)
	}
	return handle, nil
}

func ignoreErrors(err error, ignored ...error) error {
	for _, target := range ignored {
		if errors.Is(err, target) {
			return nil
		}
	}
	return err
}

func (h *processHandle) release() { _ = unix.Close(h.fd) }

func (h *processHandle) sendSignal(signal unix.Signal) error {
	return ignoreErrors(unix.PidfdSendSignal(h.fd, signal, nil, 0), unix.ESRCH)
}

// pollExit reports whether every thread has exited, and so has released its files and sockets.
func (h *processHandle) pollExit(timeoutMilliseconds int) bool {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(h.fd), Events: unix.POLLIN}}, timeoutMilliseconds)
	return readyCount > 0
}

func (h *processHandle) waitForExit(ctx context.Context) error {
	for !h.pollExit(200) {
		if ctx.Err() != nil {
			return fmt.Errorf("wait for the exit of pid=%d: %w", h.stat.PID, ctx.Err())
		}
	}
	return nil
}

// spawnProcess starts command, records its identity at path, and reaps it when it exits.
func spawnProcess(command *exec.Cmd, path string) error {
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the starting thread exits, so this goroutine keeps its thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := command.Start(); err != nil {
			started <- err
			return
		}
		err := recordProcess(command.Process.Pid, path)
		if err != nil {
			_ = command.Process.Kill()
		}
		started <- err
		_ = command.Wait() // The process's log says why it exited.
	}()
	return <-started
}

func recordProcess(pid int, path string) error {
	identity, _, err := identifyProcess(pid)
	if err != nil {
		return err
	}
	return writeJSON(path, identity)
}
