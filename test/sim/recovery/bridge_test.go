package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing/synctest"
	"time"

	"github.com/puvela/twinkv/internal/cli"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/test/sim"
)

const (
	// clockStep bounds how far the simulation runs ahead of a command's timers.
	clockStep = 10 * time.Millisecond
	// commandTimeout covers the longest delay before sync-recover.
	commandTimeout = 7 * time.Minute
)

var errNodeStopped = errors.New("the node is not running")

// randomIDPattern matches the request IDs that commands take from crypto/rand.Text.
var randomIDPattern = regexp.MustCompile(`[A-Z2-7]{26}`)

// bridge connects the goroutines of a command to the simulation's goroutine. The simulation proceeds only while all of
// them are blocked. It then sorts the calls that they have posted, and runs one at a time, so the order in which the Go
// scheduler ran them has no effect.
type bridge struct {
	cluster *sim.Cluster

	mutex  sync.Mutex // Guards posted.
	posted []postedCall

	// Only the simulation's goroutine uses the fields below.

	// ready has the actions that may unblock a goroutine of the command.
	ready   []func()
	servers []*nodeServer
	// serials numbers the matches of randomIDPattern.
	serials map[string]int
	// interruptCommand has the effect of SIGINT on the last command.
	interruptCommand context.CancelFunc
	// injectFault, unless it is nil, runs before step faultStep of the next command. A step is one element of ready: the arrival of
	// a call, its execution on a node, or its response.
	injectFault          func()
	faultStep, stepCount int
	// isKilled and filesAtKill are set by killCommand.
	isKilled    bool
	filesAtKill fileTree
	// jobPartSize is that of the next command's cli.Environment.
	jobPartSize int
	// canceledScanCount counts the scans that all commands have canceled.
	canceledScanCount int
}

type postedCall struct {
	sortKey string
	run     func()
}

// commandResult is the outcome of one command line.
type commandResult struct {
	arguments      []string
	exitCode       int
	stdout, stderr string
	// isRepetition is set if a fault has ended an earlier run.
	isRepetition bool
}

func (r commandResult) String() string {
	return fmt.Sprintf("`twinkv %s` with exit code=%d\n%s%s", strings.Join(r.arguments, " "), r.exitCode, r.stderr,
		strings.Join(strings.Fields(r.stdout), " "))
}

// postCall makes the simulation's goroutine call run. sortKey describes the call.
func (b *bridge) postCall(sortKey string, run func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.posted = append(b.posted, postedCall{randomIDPattern.ReplaceAllString(sortKey, ""), run})
}

// replaceRandomIDs renames the random request IDs in data, because their order affects how a replica is copied.
func (b *bridge) replaceRandomIDs(data []byte) []byte {
	return randomIDPattern.ReplaceAllFunc(data, func(id []byte) []byte {
		b.serials[string(id)] = cmp.Or(b.serials[string(id)], len(b.serials)+1)
		return fmt.Appendf(nil, "%0*d", len(id), b.serials[string(id)])
	})
}

// awaitCall is postCall, and waits for run.
func (b *bridge) awaitCall(sortKey string, run func()) {
	finished := make(chan struct{})
	b.postCall(sortKey, func() {
		run()
		close(finished)
	})
	<-finished
}

// runReadyCalls returns once the command waits for the cluster or for a timer.
func (b *bridge) runReadyCalls() {
	for {
		synctest.Wait()
		b.mutex.Lock()
		slices.SortStableFunc(b.posted, func(x, y postedCall) int { return strings.Compare(x.sortKey, y.sortKey) })
		// New calls come first. Their goroutine may hold a mutex, and synctest.Wait hangs if another one waits for that.
		for _, call := range slices.Backward(b.posted) {
			b.ready = slices.Insert(b.ready, 0, call.run)
		}
		b.posted = nil
		b.mutex.Unlock()
		if len(b.ready) == 0 {
			return
		}
		if b.stepCount++; b.stepCount == b.faultStep && b.injectFault != nil {
			b.injectFault()
			continue
		}
		run := b.ready[0]
		b.ready = b.ready[1:]
		run()
	}
}

// runCommand runs a command line with JSON output, and advances the simulation until it has exited.
func (b *bridge) runCommand(arguments ...string) commandResult {
	c, flags := b.cluster, []string{"--config=", "--allow-plaintext", "--output=json"}
	for _, p := range c.GetNodes() {
		flags = append(flags, "--endpoints="+p.Spec.Addresses.GRPC)
	}
	if slices.Contains([]string{"backup", "restore", "revert"}, arguments[0]) {
		// A command reads four shards from one node at once. With more in progress, the Go scheduler would decide which one waits.
		arguments = append(slices.Clip(arguments), "--concurrency=4")
	}
	environment := cli.Environment{DialOptions: b.makeDialOptions(), ConnectClient: b.connectClient, FindSources: b.findSources, JobPartSize: b.jobPartSize}
	time.Sleep(time.Until(c.GetWallTime()))
	var stdout, stderr strings.Builder
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	b.interruptCommand, b.stepCount, b.isKilled = cancel, 0, false
	exitCodes := make(chan int, 1)
	go func() {
		exitCodes <- environment.RunCommand(ctx, slices.Concat(flags, arguments), strings.NewReader(""), &stdout, &stderr)
	}()
	deadline := c.GetTime() + commandTimeout
	for b.runReadyCalls(); len(exitCodes) == 0; b.runReadyCalls() {
		if c.GetTime() > deadline {
			c.Failf("liveness: `twinkv %s` did not exit within %s\n%s", strings.Join(arguments, " "), commandTimeout, &stderr)
		}
		c.RunUntil(clockStep, func() bool { return len(b.ready) > 0 })
		b.closeStoppedServers()
		time.Sleep(time.Until(c.GetWallTime()))
	}
	if b.injectFault = nil; b.isKilled {
		b.restoreFiles(b.filesAtKill)
		return commandResult{arguments: arguments, exitCode: exitKilled}
	}
	return commandResult{arguments: arguments, exitCode: <-exitCodes, stdout: stdout.String(), stderr: stderr.String()}
}

// findSources takes the name of a node for its data directory.
func (b *bridge) findSources(directories []string) (sources []offline.Source, err error) {
	for _, p := range b.cluster.SelectProcesses(func(p *sim.Process) bool { return slices.Contains(directories, p.String()) }) {
		for index, storage := range append([]sim.Storage{p.Storage}, p.Quarantined...) {
			sources = append(sources, offline.Source{Name: fmt.Sprint(p, "/", index), Open: func() (disk.FS, engine.Engine, func(), error) {
				copied := storage.State.Clone()
				state, err := copied.OpenReadOnly()
				return copied.Log, state, func() {}, err
			}})
		}
	}
	return sources, nil
}

// nodeThread implements admin.Thread for one run of a node.
type nodeThread struct {
	bridge  *bridge
	process *sim.Process
	machine *node.Node
	// stopped is closed after that run has ended.
	stopped chan struct{}
}

func (t *nodeThread) Post(function func()) {
	t.bridge.postCall(t.process.String(), func() {
		if t.process.GetNode() == t.machine {
			t.process.Call(function)
		}
	})
}

func (t *nodeThread) Call(ctx context.Context, function func()) error {
	return t.Await(ctx, func(done func()) {
		function()
		done()
	})
}

func (t *nodeThread) Await(ctx context.Context, start func(done func())) error {
	finished := make(chan struct{})
	t.Post(func() {
		start(func() { t.bridge.ready = append(t.bridge.ready, func() { close(finished) }) })
	})
	select {
	case <-finished:
		return nil
	case <-t.stopped:
		return errNodeStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}
