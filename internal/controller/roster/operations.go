package roster

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/placement"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const maxNameLength = 63

func makeNodeChange(records ...*controlpb.NodeRecord) *controlpb.Change {
	return &controlpb.Change{Nodes: records}
}

func validateSpec(spec *twinkvv1.NodeSpec) error {
	switch {
	case spec.GetId() == 0 || spec.Id > math.MaxUint16:
		return fmt.Errorf("id=%d: must be from 1 to %d", spec.GetId(), math.MaxUint16)
	case spec.Name == "" || len(spec.Name) > maxNameLength:
		return fmt.Errorf("name has %d bytes: must have from 1 to %d", len(spec.Name), maxNameLength)
	case spec.Role != controlpb.RoleStorage && spec.Role != controlpb.RoleController:
		return fmt.Errorf("role=%q: expected %s or %s", spec.Role, controlpb.RoleStorage, controlpb.RoleController)
	case spec.Site >= base.SiteCount:
		return fmt.Errorf("site=%d: must be 0 or 1", spec.Site)
	case spec.PeerAddress == "" ||
		spec.Role == controlpb.RoleStorage && (spec.StreamAddress == "" || spec.GrpcAddress == ""):
		return fmt.Errorf("node %s lacks its peer, stream or gRPC address", spec.Name)
	default:
		return nil
	}
}

// AddNode plans an AddNodeRequest.
func (r *Roster) AddNode(spec *twinkvv1.NodeSpec, siteName string) (*controlpb.Change, string, error) {
	if err := validateSpec(spec); err != nil {
		return nil, "", status.Error(codes.InvalidArgument, err.Error())
	}
	if r.State.Settings.RevokedNames.Contains(spec.Name) {
		return nil, "", status.Errorf(codes.InvalidArgument, "name=%q is revoked permanently; give the node another name", spec.Name)
	}
	siteNames := r.State.Topology.SiteNames
	if index := slices.Index(siteNames[:], siteName); index >= 0 {
		spec.Site = uint32(index)
	} else if siteName != "" {
		return nil, "", status.Errorf(codes.InvalidArgument, "site=%q: the cluster has the sites %q", siteName, siteNames)
	}
	controllerCount := 0
	for index, node := range r.State.Topology.Nodes {
		known, isRemoved := r.State.Stored.Nodes[index].Node.Spec, node.State == topology.NodeRemoved
		switch {
		case !isRemoved && proto.Equal(known, spec):
			return nil, spec.Name + " is already a member", nil
		case !isRemoved && known.Id == spec.Id && known.Name == spec.Name && known.Role == spec.Role &&
			known.Site == spec.Site:
			return r.relocateNode(spec)
		case known.Id == spec.Id:
			return nil, "", status.Errorf(codes.AlreadyExists, "id=%d belongs to %s, and IDs are never reused",
				spec.Id, known.Name)
		case !isRemoved && (known.Name == spec.Name || known.PeerAddress == spec.PeerAddress):
			return nil, "", status.Errorf(codes.AlreadyExists, "%s (id=%d) already has name=%q or peer address=%q",
				known.Name, known.Id, spec.Name, spec.PeerAddress)
		case !isRemoved && node.Role == topology.RoleController:
			controllerCount++
		}
	}
	if spec.Role == controlpb.RoleController && controllerCount >= raft.MaxMemberCount-2 {
		return nil, "", status.Errorf(codes.FailedPrecondition, "the cluster already has the maximum of %d controllers",
			controllerCount)
	}
	// An earlier generation may have added the same node without this one knowing.
	recoveryNumber := 1 + (r.State.Stored.Generation-1)*uint32(base.StoreSerialGap)
	record := &controlpb.NodeRecord{Node: &controlpb.Node{Spec: spec, StoreSerial: recoveryNumber}, StoreSerialUnused: true}
	return makeNodeChange(record), fmt.Sprintf("added %s %s to site %s",
		spec.Role, spec.Name, r.State.Topology.SiteNames[spec.Site]), nil
}

// relocateNode gives a member new addresses or a new rack, for a replacement machine.
func (r *Roster) relocateNode(spec *twinkvv1.NodeSpec) (*controlpb.Change, string, error) {
	node, record, err := r.State.FindNamedNode(spec.Name)
	if err != nil {
		return nil, "", err
	}
	if r.Host.DescribeProcess(node).GetHealth() == controlpb.HealthUp && record.Node.Spec.PeerAddress != spec.PeerAddress {
		return nil, "", status.Errorf(codes.FailedPrecondition, "%s is up at peer address=%q; stop it first",
			spec.Name, node.Addresses.Peer)
	}
	record.Node.Spec = spec
	return makeNodeChange(record), fmt.Sprintf("moved %s to peer address %s in rack %s",
		spec.Name, spec.PeerAddress, spec.Rack), nil
}

// requireReplacements fails if the site of a storage node could not hold two replicas of each shard without it.
func (r *Roster) requireReplacements(node *topology.Node, requireRacks bool) error {
	others := slices.DeleteFunc(placement.ListStorageNodes(r.State.Topology.Nodes, node.Site),
		func(other topology.Node) bool {
			return other.ID == node.ID
		})
	site := r.State.Topology.SiteNames[node.Site]
	switch {
	case len(others) < 2:
		return status.Errorf(codes.FailedPrecondition,
			"site %s needs 2 active storage nodes besides %s, and has %d; add one first", site, node.Name, len(others))
	case requireRacks && !slices.ContainsFunc(others,
		func(other topology.Node) bool { return other.Rack != others[0].Rack }):
		return status.Errorf(codes.FailedPrecondition,
			"without %s, all storage nodes of site %s are in rack %q; add one first", node.Name, site, others[0].Rack)
	default:
		return nil
	}
}

// DrainNode plans a DrainNodeRequest.
func (r *Roster) DrainNode(name string, cancel bool) (*controlpb.Change, string, error) {
	node, record, err := r.State.FindNamedNode(name)
	switch {
	case err != nil:
		return nil, "", err
	case node.Role != topology.RoleStorage || node.State == topology.NodeRemoved:
		return nil, "", status.Errorf(codes.FailedPrecondition,
			"%s is a controller or removed, so it holds no replicas", name)
	case cancel && node.State == topology.NodeActive:
		return nil, name + " is not draining", nil
	case cancel:
		record.Node.State, record.RemovalPending = uint32(topology.NodeActive), false
		return makeNodeChange(record), "stopped draining " + name, nil
	case node.State == topology.NodeDraining:
		return nil, name + " is already draining", nil
	}
	if err := r.requireReplacements(node, true); err != nil {
		return nil, "", err
	}
	record.Node.State = uint32(topology.NodeDraining)
	return makeNodeChange(record), "started to drain " + name, nil
}

// RemoveNode plans a RemoveNodeRequest. It may return ErrSurveyPending.
func (r *Roster) RemoveNode(name, confirmation string) (*controlpb.Change, string, error) {
	node, record, err := r.State.FindNamedNode(name)
	switch {
	case err != nil:
	case node.State == topology.NodeRemoved:
		return nil, name + " is already removed", nil
	case r.State.Stored.Roles.SwitchoverSite != nil:
		err = status.Error(codes.FailedPrecondition, "a switchover is running")
	case node.Role == topology.RoleController:
		err = r.checkControllerRemoval(node)
	default:
		err = r.checkStorageRemoval(node, confirmation)
	}
	if err != nil {
		return nil, "", err
	}
	record.Node.State = uint32(topology.NodeRemoved)
	return makeNodeChange(record), "removed " + name, nil
}

func (r *Roster) checkControllerRemoval(node *topology.Node) error {
	count, upCount := 0, 0
	for _, id := range r.State.ListControllers(node.Site).Nodes {
		if id != node.ID {
			count++
			if r.Host.DescribeProcess(r.State.Topology.FindNode(id)).GetHealth() == controlpb.HealthUp {
				upCount++
			}
		}
	}
	if count == 0 || node.Site == r.State.Topology.PrimarySite && 2*upCount <= count {
		return status.Errorf(codes.FailedPrecondition,
			"without %s, %d of the site's %d controllers are up; add or start one first", node.Name, upCount, count)
	}
	return nil
}

func (r *Roster) checkStorageRemoval(node *topology.Node, confirmation string) error {
	s := r.Sessions.Get(node.ID)
	if r.Sessions.IsUp(s) {
		if r.State.IsImportTarget(node) {
			return newImportTargetRefusal(node)
		}
		if count := s.Report.Load.GetReplicaCount(); r.State.IsAssigned(node.ID) || count > 0 {
			return status.Errorf(codes.FailedPrecondition,
				"%s is up and holds %d replicas; run `twinkv node drain %s` first", node.Name, count, node.Name)
		}
	}
	if err := r.checkMajoritiesWithout([]*topology.Node{node}, confirmation); err != nil {
		return err
	}
	return r.requireReplacements(node, false)
}

// RetireNodes plans a RetireNodesRequest. It may return ErrSurveyPending.
func (r *Roster) RetireNodes(names []string, reason, confirmation string) (*controlpb.Change, string, error) {
	if len(names) == 0 || len(reason) > controlpb.MaxReasonLength {
		return nil, "", status.Errorf(codes.InvalidArgument,
			"expected at least one name and a reason of at most %d bytes", controlpb.MaxReasonLength)
	}
	change := &controlpb.Change{}
	var retired []*topology.Node
	for _, name := range names {
		node, record, err := r.State.FindNamedNode(name)
		switch {
		case err != nil:
			return nil, "", err
		case node.Role != topology.RoleStorage:
			return nil, "", status.Errorf(codes.InvalidArgument, "%s is not a storage node", name)
		case !record.Retired:
			r.Gate.RetireStore(record)
			record.AdmissionCount++
			record.DiskId, record.Incarnation, record.StoreSerialUnused, record.Retired = 0, 0, true, true
			change.Nodes, retired = append(change.Nodes, record), append(retired, node)
		}
	}
	if len(change.Nodes) == 0 {
		return nil, "the disks are already retired", nil
	}
	if err := r.checkMajoritiesWithout(retired, confirmation); err != nil {
		return nil, "", err
	}
	return change, fmt.Sprintf(controlpb.RetirementPrefix+"%s: %s", strings.Join(names, ", "), reason), nil
}
