package sim

import (
	"fmt"
	"math"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/raftlog"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// DiskImage is what a storage node would recover after the most destructive power loss.
type DiskImage struct {
	Identity raftlog.Identity
	Sequence base.LogSequence
	Log      *raftlog.Contents
	// State is shared by consecutive images while isCurrent holds. It is nil in an empty image.
	State *syncedState
}

// syncedState is the applied state of a DiskImage.
type syncedState struct {
	// Store may be asked only for what kv.Open has loaded.
	Store     *kv.Store
	isCurrent func() bool
}

// InspectDisk recovers a copy of the synced part of a storage node's directory. A damaged directory may
// give an empty image.
func (p *Process) InspectDisk() *DiskImage {
	if p.image != nil && !p.isImageStale {
		return p.image
	}
	image := &DiskImage{Log: raftlog.NewContents()}
	image.Log.Supported.Max = math.MaxUint8 // Simulated later versions have the formats of this one.
	file, err := wal.Open(p.Storage.State.Log.NewSyncedView(), wal.Options{ReadOnly: true}, image.Log.ReplayBatch)
	if err == nil && file.GetLastSequence() > 0 {
		image.Sequence = file.GetLastSequence()
		image.Identity, err = raftlog.DecodeIdentity(image.Log.Records)
	}
	if err == nil {
		image.State, err = p.recoverState()
	}
	if err != nil && !p.IsDamaged {
		p.Cluster.Failf("the synced disk of %s is not recoverable: %v", p, err)
	} else if err != nil {
		image = &DiskImage{Log: raftlog.NewContents()}
	}
	p.image, p.isImageStale = image, false
	return image
}

// recoverState opens the engine, unless nothing has changed that it read for the previous image.
func (p *Process) recoverState() (*syncedState, error) {
	if p.image != nil && p.image.State != nil && p.image.State.isCurrent() {
		return p.image.State, nil
	}
	opened, isCurrent, err := p.Storage.State.OpenSynced()
	if err != nil {
		return nil, err
	}
	store, err := kv.Open(opened, kv.Options{})
	return &syncedState{store, isCurrent}, err
}

// RecoverGroup returns the replica of shard as it would restart, or nil.
func (i *DiskImage) RecoverGroup(shard base.ShardID) *raft.Group {
	logged := i.Log.Replicas[shard]
	if logged == nil || logged.ID == 0 {
		return nil
	}
	state := *logged
	if applied, _ := i.State.Store.GetShardState(shard); logged.OwnsAppliedState() {
		state.SetApplied(applied.Applied)
	}
	if state.Validate() != nil {
		return nil
	}
	return raft.NewGroup(logged.ID, nil, state.InitialState)
}

// HoldsEntry reports whether the image has a committed entry in its log or its applied state.
func (i *DiskImage) HoldsEntry(shard base.ShardID, id raft.EntryID) bool {
	group := i.RecoverGroup(shard)
	if group == nil {
		return false
	}
	term, _ := group.GetEntryTerm(id.Index)
	return term == id.Term || id.Index < group.GetFirstIndex()-1
}

// GetAgentRecord returns the prepared state and the lease.
func (i *DiskImage) GetAgentRecord() *controlpb.AgentRecord {
	record := &controlpb.AgentRecord{}
	if err := proto.Unmarshal(i.Log.Records["agent/mode"], record); err != nil {
		panic(err)
	}
	return record
}

// GetGroup returns the process's replica of shard, or nil. The caller must not change it.
func (p *Process) GetGroup(shard base.ShardID) *raft.Group {
	if machine := p.GetNode(); machine != nil {
		return machine.GetGroup(shard)
	}
	return nil
}

// FindLeader returns the running leader of shard with the highest term, or nil.
func (c *Cluster) FindLeader(shard base.ShardID) (leader *Process) {
	for _, p := range c.GetNodes() {
		group := p.GetGroup(shard)
		if group != nil && group.GetRole() == raft.RoleLeader && (leader == nil || group.GetTerm() > leader.GetGroup(shard).GetTerm()) {
			leader = p
		}
	}
	return leader
}

func (c *Cluster) describeCluster() string {
	var text strings.Builder
	summary := c.GetSummary()
	fmt.Fprintf(&text, "status from %s at %s: stateID=%d primary=%s waitingFor=%q operation=%q degraded=%q\n", summary.GetSource(),
		summary.GetObservedAt().AsTime().Sub(StartTime), summary.GetStateId(), summary.GetPrimarySite(), summary.GetWaitingFor(),
		summary.GetOperation(), summary.GetDegradedReasons())
	if current := c.GetTopology(); current != nil {
		fmt.Fprintf(&text, "layouts: %v\n", current.Layouts)
	}
	for _, p := range c.Processes {
		if p.Spec.Role == topology.RoleStorage || !p.IsRunning() {
			fmt.Fprintln(&text, p.describeProcess())
		}
		for shard := range base.ShardID(c.Options.ShardCount) {
			if group := p.GetGroup(shard); group != nil {
				fmt.Fprintf(&text, "  shard=%d %s\n", shard, describeGroup(group))
			}
		}
	}
	return text.String()
}

func describeGroup(group *raft.Group) string {
	marker, _ := group.GetMarker()
	text := fmt.Sprintf("%s %s term=%d leader=%s first=%d last=%v commit=%d marker=%d members=", group.GetID(), group.GetRole(),
		group.GetTerm(), group.GetLeader(), group.GetFirstIndex(), group.GetLastID(), group.GetCommitIndex(), marker)
	for _, member := range group.GetConfig().Members {
		text += " " + member.ID.String()
		if member.Voter {
			text += ":voter"
		}
		if member.LogOnly {
			text += ":log-only"
		}
		if member.OutgoingVoter {
			text += ":outgoing"
		}
		if progress, found := group.GetProgress(member.ID); found {
			text += fmt.Sprintf(":%s@%d", progress.State, progress.Match)
		}
	}
	return text
}
