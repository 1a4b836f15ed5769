package sim

import (
	"errors"
	"maps"
	"strings"

	"github.com/puvela/twinkv/internal/controller"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// startOnForeignDisk requires a storage node to refuse the disk of another.
func (c *Cluster) startOnForeignDisk() (end func()) {
	p, owner := DrawItem(c, c.GetNodes()), DrawItem(c, c.GetNodes())
	p.Kill()
	owner.CutPower()
	if p != owner && owner.InspectDisk().Sequence > 0 {
		c.CheckDiskRefusal(p, owner)
	}
	return MakeGroupStart([]*Process{p, owner})
}

// unusableEngine panics at any access to the applied state.
type unusableEngine struct{ engine.Engine }

func (unusableEngine) NoteEntries(wal.SegmentNumber, []engine.LoggedEntry) {}

// CheckDiskRefusal requires p to refuse the disk of owner, which is down, without changing a byte or asking for a rebuild.
func (c *Cluster) CheckDiskRefusal(p, owner *Process) {
	c.RecordFault("swapped disk", []*Process{p, owner})
	expected := owner.readLogFiles()
	var err error
	if p.Spec.Role == topology.RoleStorage {
		options := node.Options{Options: agent.Options{Self: p.Spec}, Watermark: p.Watermark}
		_, err = node.Open(newRun(p), owner.Storage.Log, unusableEngine{}, options)
	} else {
		r := newRun(p)
		_, err = controller.New(r, owner.Storage.Log, r.makeControllerOptions(r.loadFile()))
	}
	isRebuild := errors.Is(err, node.ErrRebuildRequired) || errors.Is(err, controller.ErrRebuildRequired)
	if err == nil || isRebuild || !strings.Contains(err.Error(), "belongs to") {
		c.Failf("I11: %s did not refuse the disk of %s: error=%v", p, owner, err)
	}
	if !maps.Equal(expected, owner.readLogFiles()) {
		c.Failf("I11: %s changed the disk of %s", p, owner)
	}
}

// readLogFiles returns the contents of each file of the write-ahead log, by name.
func (p *Process) readLogFiles() map[string]string {
	names, err := p.Storage.Log.ListFiles()
	files := map[string]string{}
	for _, name := range names {
		data, readError := disk.ReadFile(p.Storage.Log, name)
		files[name], err = string(data), errors.Join(err, readError)
	}
	if err != nil {
		p.Cluster.Failf("read the log of %s: %v", p, err)
	}
	return files
}
