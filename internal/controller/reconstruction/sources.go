package reconstruction

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/statequery"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

var (
	// ErrHasLeader means that the earlier group still works.
	ErrHasLeader = errors.New("a controller leader answers the storage nodes")

	errFenced = errors.New("this generation is fenced; run `twinkv dr promote` in the secondary site")
	errNoCopy = errors.New("no process that answers has stored the control state of this generation; start the storage nodes")
)

// Sources are the answers of a round, with the newest version of each part of the control state.
type Sources struct {
	// Topology has the newest node table, and the newest layouts, which may be older.
	Topology *topology.Topology

	round       *statequery.Round
	controlCopy *controlpb.ClusterState
	settings    *controlpb.MembershipRecord
	// survivor is the newest state of a controller, or nil.
	survivor *controlpb.ClusterState
	// isVersionRaised is set if controlCopy comes from raiseVersion.
	isVersionRaised bool
}

// findNewest returns the details with the highest version, or nil if all have version zero.
func findNewest(round *statequery.Round, getVersion func(*controlpb.StateDetails) uint64) (newest *controlpb.StateDetails) {
	var highest uint64
	for _, answer := range round.ListAnswers() {
		if version := getVersion(answer.Details); version > highest {
			newest, highest = answer.Details, version
		}
	}
	return newest
}

// SelectSources fails if no answer of round has a control copy.
func SelectSources(round *statequery.Round) (*Sources, error) {
	s := &Sources{
		round:       round,
		controlCopy: findNewest(round, func(d *controlpb.StateDetails) uint64 { return d.GetCopy().GetCopyVersion() }).GetCopy(),
		settings:    findNewest(round, func(d *controlpb.StateDetails) uint64 { return d.GetMembership().GetSettingsVersion() }).GetMembership(),
		survivor:    findNewest(round, func(d *controlpb.StateDetails) uint64 { return d.GetState().GetCopyVersion() }).GetState(),
	}
	table := findNewest(round, func(d *controlpb.StateDetails) uint64 { return d.GetMembership().GetTopology().GetVersion() })
	layouts := findNewest(round, (*controlpb.StateDetails).GetLayoutsVersion)
	if s.settings == nil || table == nil || layouts == nil {
		return nil, errNoCopy
	}
	var tableError, layoutsError error
	s.Topology, _, tableError = table.Membership.Topology.ApplyTo(&topology.Topology{ClusterID: round.ClusterID, Generation: round.Generation})
	s.Topology.Layouts, layoutsError = layouts.Membership.GetTopology().GetLayouts().ApplyTo(nil)
	if err := errors.Join(tableError, layoutsError); err != nil {
		return nil, err
	}
	if s.Topology.ClusterVersion < MinVersion {
		if err := s.raiseVersion(); err != nil {
			return nil, err
		}
	}
	if s.controlCopy.GetRoles() == nil {
		return nil, errNoCopy
	}
	s.Topology.PrimarySite = controlpb.DecodeSite(s.controlCopy.Roles.PrimarySite) // The node sets belong to it.
	return s, nil
}

// CollectRevokedNames returns those of all answers.
func (s *Sources) CollectRevokedNames() (names topology.NameList) {
	for _, answer := range s.round.ListAnswers() {
		names = names.AddNames(answer.Details.GetMembership().GetSettings().GetRevokedNames())
	}
	return names
}

// hasAnswered reports whether the current store of a storage node has answered.
func (s *Sources) hasAnswered(id base.NodeID) bool {
	node := s.Topology.FindNode(id)
	return node != nil && s.round.FindAnswer(id).Store == node.GetStore()
}

// listStorageNodes returns the names of those that are not removed, and for which test holds.
func (s *Sources) listStorageNodes(test func(base.NodeID) bool) (names []string) {
	for _, node := range s.Topology.Nodes {
		if node.Role == topology.RoleStorage && node.State != topology.NodeRemoved && test(node.ID) {
			names = append(names, node.Name)
		}
	}
	return names
}

// ListSilentNodes returns the names of the storage nodes whose current store has not answered.
func (s *Sources) ListSilentNodes() []string {
	return s.listStorageNodes(func(id base.NodeID) bool { return !s.hasAnswered(id) })
}

// checkAnswers returns why no group may start from the answers, or nil.
func (s *Sources) checkAnswers() error {
	answers := s.round.ListAnswers()
	if slices.ContainsFunc(answers, statequery.Answer.GetHasLeader) {
		return ErrHasLeader
	}
	if s.controlCopy.Roles.Fenced || slices.ContainsFunc(answers, statequery.Answer.GetFenced) {
		return errFenced
	}
	primary, modeState := statequery.ListMembers(s.Topology, s.Topology.PrimarySite, topology.RoleStorage), metadata.DecodeMode(s.controlCopy.Mode)
	// No sync-recover state starts without a majority of each node set, so that bounds the states of the silent nodes.
	hasBound := modeState.HasMajorities(s.hasAnswered) && slices.ContainsFunc(primary.Nodes, s.hasAnswered)
	isSwitching := s.controlCopy.Roles.SwitchoverSite != nil // The voters of the earlier group may then be in either site.
	if hasBound || primary.IntersectsEveryMajority(s.hasAnswered) && !isSwitching {
		return nil
	}
	expected := "half of the primary site, or one of its nodes and a majority of the secondary site"
	if isSwitching {
		expected = "a majority of each site, because a switchover is running"
	}
	return fmt.Errorf("%s do not answer, expected the storage nodes of %s; start them", strings.Join(s.ListSilentNodes(), ", "), expected)
}
