// Command dragonboat measures the peak write rate of Dragonboat: three processes on loopback, fsync on,
// a state machine in memory, and closed-loop clients inside each leader's process.
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

const hostCount = 3

var (
	shardCount   = flag.Int("shards", 20000, "number of Raft groups")
	valueSize    = flag.Int("value-size", 256, "bytes per value")
	clientCounts = flag.String("clients", "4096,16384,32768", "outstanding writes per host; one measurement for each")
	duration     = flag.Duration("duration", 15*time.Second, "duration of each measurement")
	logStore     = flag.String("log-store", "tan", "tan (multiplexed) or pebble")
	quiesce      = flag.Bool("quiesce", true, "let idle groups stop their heartbeats")
	tick         = flag.Duration("tick", time.Second, "Raft tick and heartbeat interval")
	directory    = flag.String("dir", "", "directory for the data, which is deleted afterwards")
	basePort     = flag.Int("port", 26001, "first of three loopback ports")
	alternative  = flag.String("alternate-with", "", "shell command to run after each measurement, while the hosts are stopped")
	hostID       = flag.Uint64("host", 0, "run as this host; the parent process sets it")
)

// measurement is one host's result for one client count.
type measurement struct {
	ClientCount int
	WriteCount  int64
	ErrorCount  int64
	CPUTime     time.Duration
}

type child struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Scanner
}

func main() {
	flag.Parse()
	run := runParent
	if *hostID != 0 {
		run = runHost
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

// runParent starts the hosts and keeps them in step: each prints a line and then waits for one.
func runParent() error {
	root, err := os.MkdirTemp(*directory, "dragonboat")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(root) }()
	start := time.Now()
	var children []*child
	for id := 1; id <= hostCount; id++ {
		c, err := startChild(filepath.Join(root, strconv.Itoa(id)), id)
		if err != nil {
			return err
		}
		defer c.stop()
		children = append(children, c)
	}
	for round := 0; ; round++ {
		var total measurement
		for _, c := range children {
			var m measurement
			if !c.output.Scan() {
				return c.output.Err()
			}
			if err := json.Unmarshal(c.output.Bytes(), &m); err != nil {
				return err
			}
			total = measurement{total.ClientCount + m.ClientCount, total.WriteCount + m.WriteCount, total.ErrorCount + m.ErrorCount, total.CPUTime + m.CPUTime}
		}
		if round == 0 {
			fmt.Printf("startup_seconds=%.0f\n", time.Since(start).Seconds())
		} else {
			fmt.Printf("clients=%d writes_per_second=%.0f cpu_us_per_write=%.1f errors=%d\n", total.ClientCount,
				float64(total.WriteCount)/duration.Seconds(), float64(total.CPUTime.Microseconds())/float64(total.WriteCount), total.ErrorCount)
			if err := runAlternative(children); err != nil {
				return err
			}
		}
		for _, c := range children {
			if _, err := io.WriteString(c.input, "\n"); err != nil {
				return err
			}
		}
	}
}

// runAlternative gives another benchmark the whole machine, without repeating the five minutes that the hosts take to start.
func runAlternative(children []*child) error {
	if *alternative == "" {
		return nil
	}
	sendSignal := func(signal os.Signal) (err error) {
		for _, c := range children {
			err = errors.Join(err, c.command.Process.Signal(signal))
		}
		return err
	}
	command := exec.Command("bash", "-c", *alternative)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return errors.Join(sendSignal(syscall.SIGSTOP), command.Run(), sendSignal(syscall.SIGCONT))
}

func startChild(path string, id int) (*child, error) {
	// Dragonboat reads its queue lengths from its working directory. The defaults cost 1 MB for each group.
	settings := `{"IncomingReadIndexQueueLength":8,"IncomingProposalQueueLength":128,"ReceiveQueueLength":128,` +
		`"InMemEntrySliceSize":32,"MinEntrySliceFreeSize":4,"PendingProposalShards":1,"SendQueueLength":65536}`
	if err := os.Mkdir(path, 0o750); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(path, "dragonboat-soft-settings.json"), []byte(settings), 0o600); err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c := &child{command: exec.Command(executable, append(os.Args[1:], "-host", strconv.Itoa(id))...)}
	c.command.Dir, c.command.Stderr = path, os.Stderr
	if c.input, err = c.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := c.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	c.output = bufio.NewScanner(output)
	return c, c.command.Start()
}

func (c *child) stop() {
	_ = c.command.Process.Kill() // It may have exited already.
	_ = c.command.Wait()
}
