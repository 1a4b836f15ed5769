package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/core/topology"
)

// Role is the kind of a process.
type Role string

// The roles.
const (
	RoleStorage    Role = "storage"
	RoleController Role = "controller"
	RoleArbiter    Role = "arbiter"
	RoleLink       Role = "link"
)

// State says whether a process runs.
type State string

// The states.
const (
	StateRunning State = "running"
	StatePaused  State = "paused"
	StateStopped State = "stopped"
)

// ErrUnknownTarget means that a target names no process.
var ErrUnknownTarget = errors.New("unknown target")

// Process describes one process of the cluster.
type Process struct {
	Name string `json:"name"`
	// Site is empty for the arbiter and the link emulator.
	Site  string `json:"site"`
	Role  Role   `json:"role"`
	State State  `json:"state"`
	// PID is zero if the process is stopped.
	PID           int    `json:"pid"`
	HTTPAddress   string `json:"http_address"`
	GRPCAddress   string `json:"grpc_address"`
	PeerAddress   string `json:"peer_address"`
	DataDirectory string `json:"data_directory"`
	LogPath       string `json:"log_path"`
	// CPUSeconds is the user and system time since the process last started.
	CPUSeconds float64 `json:"cpu_seconds"`
	RSSBytes   int64   `json:"rss_bytes"`
}

// selectProcesses returns the static description of the targets: names of processes or sites, or TargetAll.
func (c *Cluster) selectProcesses(targets []string) ([]Process, error) {
	cluster, err := c.LoadConfig()
	if err != nil {
		return nil, err
	}
	var processes []Process
	for _, node := range cluster.Nodes {
		role := RoleStorage
		if node.Role == topology.RoleController {
			role = RoleController
		}
		processes = append(processes, Process{
			Name: node.Name, Site: cluster.SiteNames[node.Site], Role: role, DataDirectory: node.DataDirectory,
			HTTPAddress: node.Addresses.HTTP, GRPCAddress: node.Addresses.GRPC, PeerAddress: node.Addresses.Peer,
		})
	}
	if arbiter := cluster.Arbiter; arbiter != nil {
		processes = append(processes, Process{
			Name: arbiter.Name, Role: RoleArbiter, DataDirectory: arbiter.DataDirectory,
			HTTPAddress: arbiter.Addresses.HTTP, GRPCAddress: arbiter.Addresses.GRPC,
		})
	}
	processes = append(processes, Process{Name: LinkName, Role: RoleLink, HTTPAddress: c.manifest.LinkControlAddress, PeerAddress: c.manifest.Link.Address})
	for _, target := range targets {
		if !slices.ContainsFunc(processes, func(process Process) bool { return process.matchTarget(target) }) {
			return nil, fmt.Errorf("%w %q: expected %s, %s, %s or a name from `twinkv dev list`", ErrUnknownTarget, target, SiteEast, SiteWest, TargetAll)
		}
	}
	return slices.DeleteFunc(processes, func(process Process) bool { return !slices.ContainsFunc(targets, process.matchTarget) }), nil
}

func (p *Process) matchTarget(target string) bool {
	return target == p.Name || p.Role != RoleLink && (target == p.Site || target == TargetAll)
}

// ListProcesses returns the state and resource use of the targets, or of every process if there are none.
func (c *Cluster) ListProcesses(targets ...string) ([]Process, error) {
	if len(targets) == 0 {
		targets = []string{TargetAll, LinkName}
	}
	processes, err := c.selectProcesses(targets)
	if err != nil {
		return nil, err
	}
	for i := range processes {
		process := &processes[i]
		process.State, process.LogPath = StateStopped, c.GetLogPath(process.Name)
		handle, err := openProcess(c.getIdentityPath(process.Name))
		if err != nil {
			return nil, err
		}
		if handle == nil {
			continue
		}
		handle.release()
		process.State, process.PID = StateRunning, handle.stat.PID
		if isPaused(handle.stat) {
			process.State = StatePaused
		}
		process.CPUSeconds, process.RSSBytes = handle.stat.CPUTime(), int64(handle.stat.ResidentMemory())
	}
	return processes, nil
}

// FindServer returns the storage node or controller called name.
func (c *Cluster) FindServer(name string) (Process, error) {
	processes, err := c.ListProcesses(TargetAll)
	if err != nil {
		return Process{}, err
	}
	index := slices.IndexFunc(processes, func(process Process) bool { return process.Name == name })
	if index < 0 {
		return Process{}, fmt.Errorf("%w %q: expected the name of a storage node or controller", ErrUnknownTarget, name)
	}
	return processes[index], nil
}

func isPaused(stat procfs.ProcStat) bool { return stat.State == "T" }

// StartProcesses starts the targets that are stopped, and waits until they listen.
func (c *Cluster) StartProcesses(ctx context.Context, targets ...string) error {
	if len(targets) == 0 {
		return nil
	}
	var started []Process
	err := c.runLocked(func() error {
		processes, err := c.ListProcesses(targets...)
		if err != nil {
			return err
		}
		started = slices.DeleteFunc(processes, func(process Process) bool { return process.State != StateStopped })
		for _, process := range started {
			if err := c.spawnServer(process); err != nil {
				return fmt.Errorf("start %s: %w", process.Name, err)
			}
		}
		return nil
	})
	for _, process := range started {
		if err == nil {
			err = c.waitUntilListening(ctx, process)
		}
	}
	return err
}

func (p *Process) makeServerArguments(configPath string) []string {
	if p.Role == RoleArbiter {
		return []string{"arbiter", "--config", configPath}
	}
	subcommand := "node"
	if p.Role == RoleController {
		subcommand = "controller"
	}
	return []string{subcommand, "--config", configPath, "--name", p.Name}
}

func (c *Cluster) spawnServer(process Process) error {
	log, err := os.OpenFile(process.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	arguments, maxProcs := process.makeServerArguments(c.GetClusterConfigPath()), c.manifest.MaxProcs
	switch process.Role {
	case RoleController:
		maxProcs = 2
	case RoleLink:
		arguments, maxProcs = []string{"dev", "link", "serve", "--dir", c.directory}, c.manifest.Link.LoopCount+2
	}
	command := exec.Command(c.manifest.BinaryPath, arguments...)
	command.Dir, command.Stdout, command.Stderr = c.directory, log, log
	command.Env = slices.Concat(os.Environ(), []string{fmt.Sprint("GOMAXPROCS=", maxProcs)}, c.manifest.Environment)
	command.Env = append(command.Env, "RUNTIME_DIRECTORY="+filepath.Join(c.directory, runDirectoryName))
	// A session of its own keeps the terminal's signals away. The link process outlives the owner, to
	// stop the processes that others have started.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	var owner processIdentity
	if readJSON(c.getOwnerPath(), &owner) == nil && owner.PID == os.Getpid() && process.Role != RoleLink {
		command.SysProcAttr.Pdeathsig = unix.SIGKILL
	}
	return spawnProcess(command, c.getIdentityPath(process.Name))
}

func (c *Cluster) waitUntilListening(ctx context.Context, process Process) error {
	// A storage node opens its gRPC port only after it has recovered its disk.
	address := cmp.Or(process.GRPCAddress, process.PeerAddress)
	if process.Role == RoleLink {
		address = process.HTTPAddress
	}
	var dialErr error
	err := pollUntil(ctx, 10*time.Millisecond, func() (bool, error) {
		var conn net.Conn
		if conn, dialErr = net.DialTimeout("tcp", address, time.Second); dialErr == nil {
			return true, conn.Close()
		}
		handle, err := openProcess(c.getIdentityPath(process.Name))
		if handle == nil {
			return false, errors.Join(err, c.describeExit(process.Name))
		}
		handle.release()
		return false, nil
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w; last attempt: %w; %s ends with:\n%s", err, dialErr, c.GetLogPath(process.Name), c.ReadLogTail(process.Name, 20))
	}
	if err != nil {
		return fmt.Errorf("wait until %s listens on %s: %w", process.Name, address, err)
	}
	return nil
}

func (c *Cluster) describeExit(name string) error {
	return fmt.Errorf("%s has exited; %s ends with:\n%s", name, c.GetLogPath(name), c.ReadLogTail(name, 20))
}

// WaitForLogText waits until the file at logPath contains text.
func WaitForLogText(ctx context.Context, logPath, text string) error {
	var content []byte
	err := pollUntil(ctx, statusInterval, func() (_ bool, err error) {
		content, err = os.ReadFile(logPath)
		return bytes.Contains(content, []byte(text)), err
	})
	if err != nil {
		return fmt.Errorf("wait for %q: %w; %s ends with:\n%s", text, err, logPath, content[max(0, len(content)-4096):])
	}
	return nil
}
