package node

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/storage/datadir"
)

// admissionState tracks the steps from opening the disk to serving.
type admissionState struct {
	// openedAt is the first tick. That follows the replay of the log, during which the node hears no peer.
	openedAt env.Instant
	// isAdmitting is set from a controller's admission until that is durable, and isAdmitted afterwards.
	isAdmitting bool
	isAdmitted  bool
	// isServing is set while the node takes part in Raft.
	isServing bool
	// isRetired keeps this process from ever serving again.
	isRetired bool
	// removedIn is the generation whose controllers have removed the node, or zero. A promotion can adopt the node
	// without knowing of that, and its plan then needs the node's replicas.
	removedIn base.Generation
	snapshotOnlyState
}

func (n *Node) admit(admission agent.Admission) {
	saved := &n.savedIdentity
	if n.isAdmitting || n.isAdmitted || saved.Fenced {
		n.adoptStateID(admission.StateID)
		return
	}
	isSameIdentity := saved.ClusterID == admission.ClusterID && saved.Generation == admission.Generation &&
		saved.Store == admission.Store
	if saved.ClusterID != 0 && !isSameIdentity {
		n.environment.Stop(fmt.Errorf("the controller admitted cluster=%x generation=%d store=%s, "+
			"but the data directory has cluster=%x generation=%d store=%s",
			admission.ClusterID, admission.Generation, admission.Store, saved.ClusterID, saved.Generation, saved.Store))
		return
	}
	if n.verification.rollback != nil {
		n.environment.Stop(n.verification.rollback)
		return
	}
	if n.options.RecordAdmission != nil && admission.Store > base.MakeStoreID(n.options.Self.ID, 1) { // The first store replaces none.
		record := datadir.Admission{ClusterID: admission.ClusterID, Generation: admission.Generation, Store: admission.Store}
		if err := n.options.RecordAdmission(record); err != nil {
			n.environment.Stop(err)
			return
		}
	}
	n.isAdmitting = true
	n.recovery.NoteAdmission(admission)
	finish := func() {
		saved.ClusterID, saved.Generation, saved.Store = admission.ClusterID, admission.Generation, admission.Store
		saved.StateID, saved.IsBootstrapped = max(saved.StateID, admission.StateID), true
		n.saveIdentity(func() {
			n.isAdmitting, n.isAdmitted = false, true
			n.peers.refreshNeighbors(n.now)
			n.updateServing()
		})
	}
	if admission.Bootstrap && !saved.IsBootstrapped {
		n.partition.BootstrapReplicas(admission.BootstrapLayouts, finish)
	} else {
		finish()
	}
}

// updateServing starts or stops the node's part in Raft.
func (n *Node) updateServing() {
	defer n.updateSnapshotOnly()
	isUnchecked := func(p *peer) bool { return p.IsNeighbor && p.GetEchoedInstant() == 0 }
	n.openedAt = cmp.Or(n.openedAt, n.now)
	n.peers.detector.SetStartInstant(n.openedAt)
	isChecked := n.IsDiskVerified() || n.now.Sub(n.openedAt) > timing.DiskCheckTimeout ||
		!slices.ContainsFunc(n.peers.sorted, isUnchecked)
	n.published.isRemoved.Store(n.removedIn != 0 && n.removedIn >= n.identity.Generation)
	isMember := n.isAdmitted && n.removedIn != n.identity.Generation
	isServing := isMember && !n.savedIdentity.Fenced && !n.isRetired && (n.isServing || isChecked)
	if isServing == n.isServing {
		return
	}
	n.isServing = isServing
	n.published.isServing.Store(isServing)
	n.logger.Info("changed the serving state", "serving", isServing, "store", n.identity.Store.String())
	n.partition.SetServing(isServing)
	if isServing {
		n.checkDiskSpace() // A catch-up can start before the first tick.
	}
	n.sendHeartbeats()
}

// fence ends the node's part in its generation at once, and calls done, if it is not nil, when that is durable.
func (n *Node) fence(done func()) {
	if !n.savedIdentity.Fenced || done != nil {
		n.savedIdentity.Fenced = true
		n.updateServing()
		invariants.Assert(!n.isServing, "a fenced node is serving")
		n.saveIdentity(done)
	}
}

// handleRemoval stops serving for the rest of the node's generation.
func (n *Node) handleRemoval() {
	n.removedIn = cmp.Or(n.identity.Generation, n.savedIdentity.Generation) // The first admission may not be durable yet.
	n.updateServing()
}

// Retire stops serving for good and tells the peers, so that they need not wait for a timeout.
func (n *Node) Retire() {
	n.isRetired = true
	n.updateServing()
}
