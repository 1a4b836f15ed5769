package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/net/rpc"
)

const (
	primarySite   = devcluster.SiteEast
	secondarySite = devcluster.SiteWest
)

// fault starts a fault and returns the function that ends it.
type fault func(t *trial) (undo func())

// nodeFault is a fault of the named processes or sites.
type nodeFault func(t *trial, targets ...string) (undo func())

// applyTo returns the fault of one random storage node of site.
func (f nodeFault) applyTo(site string) fault {
	return func(t *trial) func() { return f(t, t.chooseNode(site)) }
}

// holdFault keeps a fault in effect for duration, and returns that period on the clock of the load.
func (t *trial) holdFault(start fault, duration time.Duration) (from, until time.Duration) {
	undo := start(t)
	from = t.getLoadTime()
	t.sleepFor(duration)
	until = t.getLoadTime()
	undo()
	return from, until
}

func (t *trial) listProcesses(targets ...string) []devcluster.Process {
	processes, err := t.cluster.ListProcesses(targets...)
	if err != nil {
		t.abort(err)
	}
	return processes
}

func listNames(processes []devcluster.Process) (names []string) {
	for _, process := range processes {
		names = append(names, process.Name)
	}
	return names
}

// listNodes returns the names of the processes with role in a site, or in devcluster.TargetAll.
func (t *trial) listNodes(site string, role devcluster.Role) []string {
	return listNames(slices.DeleteFunc(t.listProcesses(site), func(process devcluster.Process) bool { return process.Role != role }))
}

func (t *trial) chooseNode(site string) string {
	names := t.listNodes(site, devcluster.RoleStorage)
	if len(names) == 0 {
		return "" // The trial has ended.
	}
	return names[t.random.IntN(len(names))]
}

func (t *trial) findNodeStatus(matches func(*twinkvv1.NodeStatus) bool) *twinkvv1.NodeStatus {
	nodes := t.monitor.getStatus().GetNodes()
	if index := slices.IndexFunc(nodes, matches); index >= 0 {
		return nodes[index]
	}
	return nil
}

func (t *trial) findControllerLeader() string {
	return t.findNodeStatus(func(node *twinkvv1.NodeStatus) bool { return node.ControllerRole == "leader" }).GetName()
}

func (t *trial) listShards() (shards []*twinkvv1.ShardStatus) {
	t.runStep("list the shards", func(ctx context.Context) error {
		response, err := rpc.TryEndpoints(ctx, t.endpoints, func(ctx context.Context, connection *grpc.ClientConn) (*twinkvv1.ListShardsResponse, error) {
			return twinkvv1.NewAdminClient(connection).ListShards(ctx, &twinkvv1.ListShardsRequest{})
		})
		shards = response.GetShards()
		return err
	})
	return shards
}

// countLogLines returns the number of times that text occurs in the logs of all processes.
func (t *trial) countLogLines(text string) (count int) {
	for _, process := range t.listProcesses() {
		content, err := os.ReadFile(process.LogPath)
		if err != nil {
			t.abort(err)
		}
		count += bytes.Count(content, []byte(text))
	}
	return count
}

// sumMemory returns the resident memory of the storage nodes among targets, or of all, in MiB.
func (t *trial) sumMemory(targets ...string) (mebibytes float64) {
	for _, process := range t.listProcesses(targets...) {
		if process.Role == devcluster.RoleStorage {
			mebibytes += float64(process.RSSBytes) / (1 << 20)
		}
	}
	return mebibytes
}

func (t *trial) controlProcesses(verb string, action func(context.Context, ...string) error, isStopped bool, targets []string) {
	t.runStep(verb+" "+strings.Join(targets, ", "), func(ctx context.Context) error {
		for _, name := range listNames(t.listProcesses(targets...)) {
			t.stoppedNames[name] = isStopped
		}
		return action(ctx, targets...)
	})
}

func (t *trial) makeRestart(targets []string) func() {
	return func() { t.controlProcesses("start", t.cluster.StartProcesses, false, targets) }
}

func killProcesses(t *trial, targets ...string) func() {
	t.controlProcesses("kill", t.cluster.KillProcesses, true, targets)
	return t.makeRestart(targets)
}

func terminateProcesses(t *trial, targets ...string) func() {
	t.controlProcesses("terminate", t.cluster.TerminateProcesses, true, targets)
	return t.makeRestart(targets)
}

func wipeProcesses(t *trial, targets ...string) func() {
	t.controlProcesses("kill and wipe", t.cluster.WipeProcesses, true, targets)
	return t.makeRestart(targets)
}

func pauseProcesses(t *trial, targets ...string) func() {
	t.controlProcesses("pause", t.cluster.PauseProcesses, false, targets)
	return func() { t.controlProcesses("resume", t.cluster.ResumeProcesses, false, targets) }
}

// changeLink applies one fault of the link emulator. The result ends all of them.
func (t *trial) changeLink(description string, change func(context.Context) error) (undo func()) {
	t.runStep(description, change)
	return func() { t.runStep("heal the link", t.cluster.HealLink) }
}

const (
	slowNodeDelay = 100 * time.Millisecond
	grayP99       = 40 * time.Millisecond
)

func delayProcess(t *trial, targets ...string) func() {
	return t.changeLink(fmt.Sprintf("delay %s by %s", targets[0], slowNodeDelay), func(ctx context.Context) error {
		return t.cluster.SetNodeDelay(ctx, targets[0], slowNodeDelay)
	})
}

func isolateProcesses(t *trial, targets ...string) func() {
	return t.changeLink("cut the link for "+strings.Join(targets, ", "), func(ctx context.Context) error {
		return t.cluster.CutLink(ctx, link.Cut{Nodes: targets})
	})
}

func makeOneWayCut(fromSite string) fault {
	return func(t *trial) func() {
		return t.changeLink("cut the link from "+fromSite, func(ctx context.Context) error {
			return t.cluster.CutLink(ctx, link.Cut{FromSite: fromSite})
		})
	}
}

func degradeLink(t *trial) func() {
	return t.changeLink(fmt.Sprint("make the link gray with p99=", grayP99), func(ctx context.Context) error { return t.cluster.SetLinkGray(ctx, grayP99) })
}

func collapseBandwidth(t *trial) func() {
	return t.limitLink(float64(t.config.Settings.LinkBitsPerSecond) / 1e6 / 100)
}

func (t *trial) limitLink(megabits float64) (undo func()) {
	return t.changeLink(fmt.Sprintf("limit the link to %g Mbit/s", megabits), func(ctx context.Context) error {
		return t.cluster.SetLinkBandwidth(ctx, megabits)
	})
}

func cutLink(t *trial) func() {
	if t.options.PacketDrops {
		t.cleanups = append(t.cleanups, func() error { return t.cluster.PassPackets(context.Background()) })
		t.runStep("drop the link's packets", t.cluster.DropPackets)
	} else {
		t.runStep("cut the link", func(ctx context.Context) error { return t.cluster.CutLink(ctx, link.Cut{}) })
	}
	return t.healCut
}

// healCut reverts cutLink.
func (t *trial) healCut() {
	if t.options.PacketDrops {
		t.runStep("pass the link's packets", t.cluster.PassPackets)
	} else {
		t.runStep("heal the link", t.cluster.HealLink)
	}
}

// changeDisk applies a disk fault of devcluster to the process called name.
func (t *trial) changeDisk(verb string, change func(context.Context, string) error, name string) {
	t.runStep(verb+" the disk of "+name, func(ctx context.Context) error { return change(ctx, name) })
}

// corruptFiles fails if selection matches no file.
func (t *trial) corruptFiles(name string, selection devcluster.FileSelection, corrupt devcluster.Corruption) {
	t.runStep("flip bits in "+cmp.Or(selection.Pattern, "the files")+" of "+name, func(ctx context.Context) error {
		paths, err := t.cluster.CorruptFiles(ctx, name, selection, corrupt)
		if err == nil && len(paths) == 0 {
			return errors.New("no file matches")
		}
		return err
	})
}

// moveToVolume restarts the named processes on a new volume. It returns nil if the trial has ended.
func (t *trial) moveToVolume(names ...string) (volume *devcluster.Volume) {
	restart := killProcesses(t, names...)
	t.runStep("move their data to a volume", func(ctx context.Context) (err error) {
		if volume, err = t.cluster.MoveToVolume(ctx, names...); err == nil {
			t.cleanups = append(t.cleanups, volume.Remove)
		}
		return err
	})
	restart()
	return volume
}

func (t *trial) waitForExit(name string) {
	duration := t.runStep("wait for "+name+" to stop", func(ctx context.Context) error { return t.cluster.WaitForExit(ctx, name) })
	t.recordFigure("seconds_to_stop", duration.Seconds())
}
