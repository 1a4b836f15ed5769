package agent

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// Behind a cut link, the secondary site has nothing to check a client's report against. So a node signs the state ID of its
// responses with the key of the control copy, and the client passes that signature on.

// previousKeyRecordKey has the generation and the key of the copy that a later generation has replaced. Reports about it amend the verdict.
const previousKeyRecordKey = "agent/previous-state-key"

func computeStateSignature(key []byte, id base.StateID) uint64 {
	if len(key) == 0 {
		return 0
	}
	hash := hmac.New(sha256.New, key)
	hash.Write(codec.AppendUint64(nil, uint64(id)))
	return binary.LittleEndian.Uint64(hash.Sum(nil)) | 1
}

// SignState returns zero if the node has no key for generation. It is safe on any goroutine.
func (a *Agent) SignState(generation base.Generation, id base.StateID) uint64 {
	return computeStateSignature(selectGeneration(a.controlCopy.published.Load(), generation).GetStateKey(), id)
}

// IsReportAuthentic reports whether report has the signature that it needs. A generation without a key needs none.
func (a *Agent) IsReportAuthentic(report command.StateReport) bool {
	if !report.NeedsSignature {
		return true
	}
	previous := &controlpb.ClusterState{}
	a.loadRecord(previousKeyRecordKey, previous)
	for _, state := range []*controlpb.ClusterState{a.controlCopy.saved, previous} {
		if selectGeneration(state, report.Generation) != nil {
			return len(state.StateKey) == 0 || report.Signature == computeStateSignature(state.StateKey, report.StateID)
		}
	}
	return len(a.controlCopy.saved.StateKey) == 0 // A node that has joined since leaves the report to the others.
}

// savePreviousKey precedes the first copy of a later generation.
func (a *Agent) savePreviousKey() {
	saved := a.controlCopy.saved
	a.host.SaveRecord(previousKeyRecordKey, controlpb.Marshal(&controlpb.ClusterState{Generation: saved.Generation, StateKey: saved.StateKey}), nil)
}
