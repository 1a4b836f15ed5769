package powerloss

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

const (
	clusterRoundCount = 6
	// Each round writes at least 20 MiB to every node, which exceeds the checkpoint size that cacheSize implies.
	minRoundWriteCount = 1300
	maxValueSize       = 32 << 10
	cacheSize          = 8 << 20
	workerCount        = 16
)

var (
	arbiterStatePattern = regexp.MustCompile(`the state has changed.*generation\W+(\d+).*state_id\W+(\d+)`)
	// damagePattern matches the logs of a process that gives up its files. Its peers would mask that loss.
	damagePattern = regexp.MustCompile(`(?i).*(corrupt|damaged|rolled back|must be rebuilt|quarantin|with a new (disk|store)).*`)
)

// volatileCluster gives each process its own device, so that the flushes of one persist nothing for another.
type volatileCluster struct {
	*e2e.Fixture
	processes []devcluster.Process
	devices   []*device
	// lastNumber is that of the last write that was sent. acknowledged has the numbers of the successful ones as keys.
	lastNumber, acknowledgedCount atomic.Uint64
	acknowledged                  sync.Map
}

// startVolatileCluster bootstraps a cluster on empty devices. An empty binaryPath selects the unchanged server.
func startVolatileCluster(t *testing.T, binaryPath string) *volatileCluster {
	c := &volatileCluster{Fixture: e2e.Start(t, devcluster.Options{
		BinaryPath: binaryPath, ShardCount: 16, HasArbiter: true, CacheSize: cacheSize,
		Settings: topology.Settings{AsyncAfter: 2 * time.Second, RecoverAfter: time.Second},
	})}
	var err error
	c.processes, err = c.Cluster.ListProcesses(devcluster.TargetAll)
	require.NoError(t, err)
	require.NoError(t, c.Cluster.WipeProcesses(c.Context, devcluster.TargetAll))
	for _, process := range c.processes {
		c.devices = append(c.devices, createDevice(t, process.DataDirectory))
	}
	require.NoError(t, c.Cluster.EraseWatermarks())
	require.NoError(t, c.Cluster.StartProcesses(c.Context, devcluster.TargetAll))
	c.WaitUntilSettled()
	return c
}

func makeKey(number uint64) []byte { return fmt.Append(nil, "key-", number) }

// startWrites returns once minRoundWriteCount further writes have succeeded. They continue until stop.
func (c *volatileCluster) startWrites() (stop func()) {
	ctx, cancel := context.WithCancel(c.Context)
	connected, targetCount := c.ConnectClient(), c.acknowledgedCount.Load()+minRoundWriteCount
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				number := c.lastNumber.Add(1)
				if _, err := connected.Put(ctx, makeKey(number), makePayload(number, maxValueSize)); err == nil {
					c.acknowledged.Store(number, nil)
					c.acknowledgedCount.Add(1)
				}
			}
		})
	}
	require.Eventually(c.T, func() bool { return c.acknowledgedCount.Load() >= targetCount }, e2e.Timeout, time.Millisecond)
	return func() {
		cancel()
		workers.Wait()
	}
}

func (c *volatileCluster) readLog(name string) string {
	content, err := os.ReadFile(c.Cluster.GetLogPath(name))
	require.NoError(c.T, err)
	return string(content)
}

// readArbiterState returns what the arbiter last logged, which it does at its start and after each durable change.
func (c *volatileCluster) readArbiterState() (generation string, stateID int) {
	matches := arbiterStatePattern.FindAllStringSubmatch(c.readLog(config.ArbiterName), -1)
	require.NotEmpty(c.T, matches)
	stateID, err := strconv.Atoi(matches[len(matches)-1][2])
	require.NoError(c.T, err)
	return matches[len(matches)-1][1], stateID
}

// runRound cuts the power of every process under load, just after a change of the controllers' state. Odd rounds do
// so in async mode, whose state ID the arbiter has just stored.
func (c *volatileCluster) runRound(round int) error {
	c.Fixture = e2e.NewFixture(c.T, c.Cluster) // Each round has its own timeout.
	c.WaitForStatus((*twinkvv1.Status).GetSyncProvable)
	stopWrites := c.startWrites()
	time.Sleep(rand.N(500 * time.Millisecond))
	if round%2 == 1 {
		require.NoError(c.T, c.Cluster.CutLink(c.Context, link.Cut{}))
		c.WaitForMode("async")
	}
	stateID, budgetPercent := c.WaitForStatus(func(*twinkvv1.Status) bool { return true }).StateId, 50+round
	c.RunCommand("settings", "set", "--link-budget-percent", strconv.Itoa(budgetPercent))
	for _, d := range c.devices {
		d.cutPower()
	}
	require.NoError(c.T, c.Cluster.KillProcesses(c.Context, devcluster.TargetAll))
	stopWrites()
	if err := c.rebootProcesses(); err != nil {
		return err
	}
	status, err := c.waitForRecovery()
	if err != nil {
		return err
	}
	settings := e2e.RunJSON[struct {
		LinkBudgetPercent int `json:"link_budget_percent"`
	}](c.Fixture, "settings", "show")
	if status.StateId < stateID || settings.LinkBudgetPercent != budgetPercent {
		return fmt.Errorf("%w: the controllers have stateID=%d and budgetPercent=%d, and had %d and %d",
			errLost, status.StateId, settings.LinkBudgetPercent, stateID, budgetPercent)
	}
	return c.verifyWrites()
}

// rebootProcesses checks the arbiter before any controller can restore its state. The logs then cover only this boot.
func (c *volatileCluster) rebootProcesses() error {
	oldGeneration, oldStateID := c.readArbiterState()
	for index, d := range c.devices {
		d.restorePower()
		require.NoError(c.T, os.Truncate(c.processes[index].LogPath, 0))
	}
	require.NoError(c.T, c.Cluster.EraseWatermarks())
	require.NoError(c.T, c.Cluster.HealLink(c.Context))
	require.NoError(c.T, c.Cluster.StartProcesses(c.Context, config.ArbiterName))
	if generation, stateID := c.readArbiterState(); generation != oldGeneration || stateID < oldStateID {
		return fmt.Errorf("%w: the arbiter has generation=%s and stateID=%d, and had %s and %d",
			errLost, generation, stateID, oldGeneration, oldStateID)
	}
	startError := c.Cluster.StartProcesses(c.Context, devcluster.TargetAll)
	if err := c.findDamage(); err != nil {
		return err
	}
	return startError
}

func (c *volatileCluster) findDamage() error {
	for _, process := range c.processes {
		if line := damagePattern.FindString(c.readLog(process.Name)); line != "" {
			return fmt.Errorf("%w: %s logged %s", errLost, process.Name, line)
		}
	}
	return nil
}

func (c *volatileCluster) waitForRecovery() (*twinkvv1.Status, error) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		if err := c.findDamage(); err != nil {
			return nil, err
		}
		status, err := c.Cluster.GetStatus(c.Context)
		if err == nil && !status.Stale && status.Mode == "sync" && status.UnavailableShardCount == 0 {
			return status, nil
		}
		require.NoError(c.T, c.Context.Err(), "status=%v, error=%v", status, err)
	}
}

// verifyWrites reads every acknowledged write of every round, and then compares all replicas.
func (c *volatileCluster) verifyWrites() error {
	connected := c.ConnectClient()
	var readers errgroup.Group
	readers.SetLimit(workerCount)
	for key := range c.acknowledged.Range {
		number := key.(uint64)
		readers.Go(func() error {
			item, err := connected.Get(c.Context, makeKey(number))
			isDifferent := err == nil && !bytes.Equal(item.Value, makePayload(number, maxValueSize))
			if isDifferent || client.GetCode(err) == client.CodeNotFound {
				return fmt.Errorf("%w: key=%s", errLost, makeKey(number))
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	c.WaitUntilSettled()
	c.RunCommand("verify")
	return c.findDamage()
}

func runClusterRounds(t *testing.T, binaryPath string) error {
	c := startVolatileCluster(t, binaryPath)
	for round := range clusterRoundCount {
		if err := c.runRound(round); err != nil {
			return fmt.Errorf("round=%d: %w", round, err)
		}
		t.Logf("round=%d: %d processes kept %d acknowledged writes", round, len(c.devices), c.acknowledgedCount.Load())
	}
	return nil
}

func TestClusterKeepsAcknowledgedWrites(t *testing.T) {
	skipUnlessEnabled(t)
	require.NoError(t, runClusterRounds(t, ""))
}

// mutation replaces text in a source file below internal/storage.
type mutation struct{ path, original, replacement string }

// writeOverlay returns the path for the -overlay flag of the go command.
func (m mutation) writeOverlay(t *testing.T) string {
	path, err := filepath.Abs(filepath.Join("../../../internal/storage", m.path))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(source), m.original)
	sourcePath, overlayPath := filepath.Join(t.TempDir(), "source.go"), filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(sourcePath, []byte(strings.ReplaceAll(string(source), m.original, m.replacement)), 0o600))
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: sourcePath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func (m mutation) buildBinary(t *testing.T) string {
	binaryPath := filepath.Join(t.TempDir(), "twinkv")
	runTool(t, "go", "build", "-overlay", m.writeOverlay(t), "-o", binaryPath, "github.com/puvela/twinkv/cmd/twinkv")
	return binaryPath
}

// flagUnlessController is an expression that is O_DSYNC for every file outside a controller's data directory.
const flagUnlessController = `func() int {
	for path := f.Name(); path != filepath.Dir(path); path = filepath.Dir(path) {
		if isController, _ := filepath.Match("*-controller-*", filepath.Base(path)); isController {
			return 0
		}
	}
	return syscall.O_DSYNC
}()`

// The negative controls: each removes one kind of sync from the server.
func TestClusterWithoutSyncLosesData(t *testing.T) {
	skipUnlessEnabled(t)
	for name, removal := range map[string]mutation{
		"log":            {"disk/directory.go", "O_DIRECT|syscall.O_DSYNC", "O_DIRECT"},
		"controller log": {"disk/directory.go", "O_DIRECT|syscall.O_DSYNC", "O_DIRECT|" + flagUnlessController},
		"engine":         {"engine/file_writer.go", "w.file.handle.Sync()", "error(nil)"},
		"replaced file":  {"disk/disk.go", "err = file.Sync()", "err = nil"},
	} {
		t.Run(name, func(t *testing.T) {
			err := runClusterRounds(t, removal.buildBinary(t))
			require.ErrorIs(t, err, errLost)
			t.Log(err)
		})
	}
}
