package reconstruction

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
)

// MinVersion is the lowest cluster version with control copies and recovery numbers, and so the lowest of a new group.
const MinVersion = version.V5

// raiseVersion derives the control copy from a controller whose state is not behind any answer.
func (s *Sources) raiseVersion() error {
	survivor := findNewest(s.round, func(details *controlpb.StateDetails) uint64 {
		state := details.GetState()
		if state.GetTopologyVersion() < s.Topology.Version || state.SettingsVersion < s.settings.SettingsVersion ||
			base.StateID(state.Mode.GetActiveId()) < s.round.FindHighestStateID() {
			return 0
		}
		return uint64(len(state.Audit)) + 1
	}).GetState()
	if survivor == nil {
		return fmt.Errorf("at cluster version=%d the storage nodes do not store the control state, and no controller that answers has "+
			"the current one; start every controller that has its disk, in both sites, or else fence the primary site and promote the other",
			s.Topology.ClusterVersion)
	}
	state, err := metadata.DecodeState(proto.CloneOf(survivor))
	if err != nil {
		return err
	}
	if err := state.ApplyChange(&controlpb.Change{ClusterVersion: uint32(MinVersion)}); err != nil {
		return err
	}
	s.controlCopy, s.survivor, s.isVersionRaised = state.GetCopy(), state.Encode(), true
	s.Topology.ClusterVersion, s.Topology.ForcedRecoveries = MinVersion, state.Topology.ForcedRecoveries
	return nil
}
