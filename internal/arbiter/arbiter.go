// Package arbiter is the optional process outside both sites that makes a promotion's verdict provable. It holds no
// data, casts no Raft vote and promotes nothing.
//
// The primary site records an async state ID here before it activates it (mode/guard.go). A fence returns the highest
// recorded ID (failover/guard.go). Among the replies that carry one State.Id and one generation:
//
//   - A fence returns every state ID that an earlier reply has acknowledged.
//   - No reply acknowledges a new state ID after a fence.
//   - Every reply after a fence names the site of that first fence.
//
// A disk cannot know that it was rolled back, and the only other witness of a record may have been destroyed. So the
// Id survives a restart only if the host's watermark proves that the disk is current. Both sites rely only on the Id
// that they have agreed on.
package arbiter

import (
	"fmt"
	"log/slog"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// Arbiter is deterministic, and not safe for concurrent use.
type Arbiter struct {
	directory disk.FS
	watermark *watermark.Record
	logger    *slog.Logger
	// state is durable.
	state *arbiterpb.State
}

// Open loads the state in directory. Unless mark proves that it is current, it continues under newID, which must be
// random and not zero. It fails with disk.ErrReadFailed only if no copy of the state is readable.
func Open(directory disk.FS, mark *watermark.Record, newID uint64, logger *slog.Logger) (*Arbiter, error) {
	state, isValid, err := readState(directory, logger)
	if err != nil {
		return nil, err
	}
	witness, isSameHistory := mark.GetWitness(state.Id)
	if !isValid || !isSameHistory || base.LogSequence(state.Sequence) < witness.Sequence {
		state.Id, state.Sequence = newID, 0
	}
	a := &Arbiter{directory: directory, watermark: mark, logger: logger, state: state}
	// A bound directory may belong to another cluster. The first accepted request saves the state before its reply.
	if !a.HasCluster() {
		if err := a.saveState(proto.CloneOf(state)); err != nil {
			return nil, err
		}
	}
	a.logState()
	return a, nil
}

func (a *Arbiter) saveState(next *arbiterpb.State) error {
	// A failed write may still reach the disk, so its sequence is never used again.
	a.state.Sequence++
	next.Sequence = a.state.Sequence
	if err := writeState(a.directory, next); err != nil {
		return err
	}
	a.watermark.BeginIncarnation(next.Id, base.Witness{Sequence: base.LogSequence(next.Sequence)}, true)
	a.state = next
	return nil
}

func (a *Arbiter) logState() {
	a.logger.Info("the state has changed", "id", fmt.Sprintf("%x", a.state.Id),
		"generation", a.state.Generation, "state_id", a.state.StateId, "fenced", a.state.Fenced)
}

// HasCluster reports whether a cluster has used the arbiter.
func (a *Arbiter) HasCluster() bool { return a.state.ClusterId != 0 }

// ListRevokedNames returns the names that controllers have reported as revoked. The caller must not modify them.
func (a *Arbiter) ListRevokedNames() []string { return a.state.RevokedNames }

func (a *Arbiter) makeReply() *arbiterpb.State {
	reply := proto.CloneOf(a.state)
	reply.MaxClusterVersion = uint32(version.Latest)
	return reply
}

// ExecuteRequest returns the durable state after request. The first request binds the arbiter to its cluster.
func (a *Arbiter) ExecuteRequest(request *arbiterpb.Request) (*arbiterpb.State, error) {
	if request.IsQuery {
		return a.makeReply(), nil
	}
	if request.ClusterId == 0 || request.Generation == 0 {
		return nil, fmt.Errorf("cluster ID=%x, generation=%d: neither may be zero", request.ClusterId, request.Generation)
	}
	if a.HasCluster() && request.ClusterId != a.state.ClusterId {
		return nil, fmt.Errorf("the arbiter's data directory belongs to cluster ID=%x, expected %x",
			a.state.ClusterId, request.ClusterId)
	}
	next := proto.CloneOf(a.state)
	if request.Generation > next.Generation {
		next.ClusterId, next.Generation, next.StateId, next.Fenced = request.ClusterId, request.Generation, 0, false
		next.FencedSite = nil
	}
	if request.Generation == next.Generation && !next.Fenced {
		next.StateId, next.Fenced, next.FencedSite = max(next.StateId, request.StateId), request.Fence, request.FencedSite
	}
	if !request.Fence {
		next.RevokedNames = slices.Compact(slices.Sorted(slices.Values(append(next.RevokedNames, request.RevokedNames...))))
	}
	isChanged := !proto.Equal(next, a.state)
	// A poll writes too, so that a full or failed disk raises the alarm before the link fails.
	if err := a.saveState(next); err != nil {
		return nil, err
	}
	if isChanged {
		a.logState()
	}
	return a.makeReply(), nil
}
