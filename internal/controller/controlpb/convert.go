// Package controlpb defines the controller's messages and stored state, and converts them from and to
// the types of package topology. Decoding validates every index that later code relies on.
package controlpb

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

const packedLayoutSize = 2 * topology.SlotCount

// The names of the roles in a NodeSpec.
const (
	RoleStorage    = "storage"
	RoleController = "controller"
)

// Marshal encodes a message that this program built. Only a string with invalid UTF-8 can fail.
func Marshal(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return data
}

// EncodeSpec converts the part of node that the cluster file gives.
func EncodeSpec(node *topology.Node) *twinkvv1.NodeSpec {
	role := RoleStorage
	if node.Role == topology.RoleController {
		role = RoleController
	}
	addresses := &node.Addresses
	return &twinkvv1.NodeSpec{
		Id: uint32(node.ID), Name: node.Name, Role: role, Site: uint32(node.Site), Rack: node.Rack,
		PeerAddress: addresses.Peer, StreamAddress: addresses.Stream, GrpcAddress: addresses.GRPC, HttpAddress: addresses.HTTP,
		CrossSitePeerAddress: addresses.CrossSitePeer, CrossSiteStreamAddress: addresses.CrossSiteStream,
	}
}

// EncodeNode converts node.
func EncodeNode(node *topology.Node) *Node {
	return &Node{
		Spec: EncodeSpec(node), StoreSerial: uint32(node.StoreSerial), State: uint32(node.State), RemovedStateId: uint64(node.RemovedStateID),
		PromotableSerial: uint32(node.PromotableSerial), MovedLocationId: node.MovedLocationID,
	}
}

// DecodeNode is the inverse of EncodeNode.
func DecodeNode(node *Node) topology.Node {
	spec := node.GetSpec()
	role := topology.RoleStorage
	if spec.GetRole() == RoleController {
		role = topology.RoleController
	}
	return topology.Node{
		ID: base.NodeID(spec.GetId()), Name: spec.GetName(), Role: role, Site: DecodeSite(spec.GetSite()), Rack: spec.GetRack(),
		StoreSerial: base.StoreSerial(node.GetStoreSerial()), State: topology.NodeState(node.GetState()),
		RemovedStateID: base.StateID(node.GetRemovedStateId()), PromotableSerial: base.StoreSerial(node.GetPromotableSerial()),
		MovedLocationID: node.GetMovedLocationId(),
		Addresses: topology.Addresses{
			Peer: spec.GetPeerAddress(), Stream: spec.GetStreamAddress(), GRPC: spec.GetGrpcAddress(), HTTP: spec.GetHttpAddress(),
			CrossSitePeer: spec.GetCrossSitePeerAddress(), CrossSiteStream: spec.GetCrossSiteStreamAddress(),
		},
	}
}

// DecodeSite returns a site ID that is safe as an index.
func DecodeSite(site uint32) base.SiteID { return base.SiteID(site % base.SiteCount) }

// DescribeNode returns the fields of a node's status that the topology determines.
func DescribeNode(current *topology.Topology, node *topology.Node) *twinkvv1.NodeStatus {
	state := "active"
	switch node.State {
	case topology.NodeDraining:
		state = "draining"
	case topology.NodeRemoved:
		state = "removed"
	case topology.NodeActive:
	}
	return &twinkvv1.NodeStatus{
		Id: uint32(node.ID), Name: node.Name, Site: current.SiteNames[node.Site], Rack: node.Rack,
		Role: EncodeSpec(node).Role, State: state, Health: HealthUnknown, DiskEpoch: uint32(node.StoreSerial),
		PeerAddress: node.Addresses.Peer, GrpcAddress: node.Addresses.GRPC, HttpAddress: node.Addresses.HTTP,
	}
}

// EncodeSettings converts settings. It rounds durations down to milliseconds.
func EncodeSettings(settings topology.Settings) *twinkvv1.Settings {
	encoded := &twinkvv1.Settings{
		MaxWriteStallMs: settings.MaxWriteStall.Milliseconds(), AsyncAfterMs: settings.AsyncAfter.Milliseconds(),
		RecoverAfterMs: settings.RecoverAfter.Milliseconds(), ClockMarginMs: settings.ClockMargin.Milliseconds(),
		RepairAfterMs: settings.RepairAfter.Milliseconds(), LinkBitsPerSecond: settings.LinkBitsPerSecond,
		LinkBudgetPercent: int32(settings.LinkBudgetPercent), AsyncPolicy: string(settings.AsyncPolicy),
		HistoryRetentionMs: settings.HistoryRetention.Milliseconds(), RevokedNames: settings.RevokedNames.List(),
		FeedVersion6Epoch: uint64(settings.FeedVersion6Epoch), ArbiterName: settings.ArbiterName,
	}
	if settings.ArbiterAddress != "" {
		encoded.ArbiterAddress = &settings.ArbiterAddress
	}
	if settings.WritesHeld {
		encoded.WritesHeld = new(true)
	}
	if settings.DropsAsyncHistory {
		encoded.DropAsyncHistory = new(true)
	}
	if settings.FeedRetention != 0 {
		encoded.FeedRetentionMs = new(settings.FeedRetention.Milliseconds())
	}
	for index := 0; settings.FeedRetainedEpochs != (topology.RetainedEpochs{}) && index < len(settings.FeedRetainedEpochs); index++ {
		encoded.FeedRetainedEpochs = append(encoded.FeedRetainedEpochs, uint64(settings.FeedRetainedEpochs[index]))
	}
	return encoded
}

// DecodeSettings is the inverse of EncodeSettings.
func DecodeSettings(settings *twinkvv1.Settings) topology.Settings {
	retention := time.Duration(settings.GetHistoryRetentionMs()) * time.Millisecond
	var retainedEpochs topology.RetainedEpochs
	for index := range min(len(retainedEpochs), len(settings.GetFeedRetainedEpochs())) {
		retainedEpochs[index] = base.Epoch(settings.FeedRetainedEpochs[index])
	}
	return topology.Settings{
		MaxWriteStall:     time.Duration(settings.GetMaxWriteStallMs()) * time.Millisecond,
		AsyncAfter:        time.Duration(settings.GetAsyncAfterMs()) * time.Millisecond,
		RecoverAfter:      time.Duration(settings.GetRecoverAfterMs()) * time.Millisecond,
		ClockMargin:       time.Duration(settings.GetClockMarginMs()) * time.Millisecond,
		RepairAfter:       time.Duration(settings.GetRepairAfterMs()) * time.Millisecond,
		HistoryRetention:  cmp.Or(retention, topology.MakeDefaultSettings().HistoryRetention),
		LinkBitsPerSecond: settings.GetLinkBitsPerSecond(),
		LinkBudgetPercent: int(settings.GetLinkBudgetPercent()),
		AsyncPolicy:       cmp.Or(topology.AsyncPolicy(settings.GetAsyncPolicy()), topology.AsyncAutomatic),
		ArbiterAddress:    settings.GetArbiterAddress(),
		ArbiterName:       settings.GetArbiterName(),
		WritesHeld:        settings.GetWritesHeld(),
		DropsAsyncHistory: settings.GetDropAsyncHistory(),
		RevokedNames:      topology.MakeNameList(settings.GetRevokedNames()),

		FeedRetention:      time.Duration(settings.GetFeedRetentionMs()) * time.Millisecond,
		FeedRetainedEpochs: retainedEpochs,
		FeedVersion6Epoch:  base.Epoch(settings.GetFeedVersion6Epoch()),
	}
}

// ConvertIDs converts a list of identifiers to another integer type.
func ConvertIDs[To, From ~uint16 | ~uint32](ids []From) []To {
	converted := make([]To, len(ids))
	for index, id := range ids {
		converted[index] = To(id)
	}
	return converted
}

// EncodeWitness returns what header proves about the disk with diskID.
func EncodeWitness(header *wire.Header, diskID uint64) *Witness {
	return &Witness{DiskId: diskID, Store: uint32(header.From), Incarnation: uint64(header.Incarnation), Sequence: uint64(header.Sequence)}
}

// DecodeWitness converts witness.
func DecodeWitness(witness *Witness) base.Witness {
	return base.Witness{
		Store: base.StoreID(witness.GetStore()), Incarnation: base.IncarnationID(witness.GetIncarnation()),
		Sequence: base.LogSequence(witness.GetSequence()),
	}
}

// PackLayouts returns a compressed encoding of layouts.
func PackLayouts(layouts []topology.Layout) []byte {
	data := make([]byte, 0, len(layouts)*packedLayoutSize)
	for _, layout := range layouts {
		for _, node := range layout {
			data = binary.LittleEndian.AppendUint16(data, uint16(node))
		}
	}
	return s2.Encode(nil, data)
}

// UnpackLayouts is the inverse of PackLayouts.
func UnpackLayouts(packed []byte) ([]topology.Layout, error) {
	size, err := s2.DecodedLen(packed)
	if err != nil || size > wire.MaxFrameSize || size%packedLayoutSize != 0 {
		return nil, fmt.Errorf("%w: packed layouts have size=%d", codec.ErrMalformed, size)
	}
	data, err := s2.Decode(nil, packed)
	if err != nil {
		return nil, fmt.Errorf("%w: packed layouts: %w", codec.ErrMalformed, err)
	}
	layouts := make([]topology.Layout, size/packedLayoutSize)
	for index := range layouts {
		for slot := range topology.SlotCount {
			layouts[index][slot] = base.NodeID(binary.LittleEndian.Uint16(data[index*packedLayoutSize+2*slot:]))
		}
	}
	return layouts, nil
}

// The kinds of audit events.
const (
	EventMode      = "mode"
	EventOperator  = "operator"
	EventNode      = "node"
	EventPromotion = "promotion"
	EventAmendment = "amendment"
)

// MaxReasonLength is the size in bytes above which controllers refuse the reason of a retirement.
const MaxReasonLength = 1024

// IsLossEvent reports whether event records a forced recovery, an import or a salvage, which may drop acknowledged writes.
func IsLossEvent(event *twinkvv1.AuditEvent) bool {
	return event.Action == twinkvv1.AuditAction_AUDIT_ACTION_RECOVERY
}

// The values of NodeStatus.Health.
const (
	HealthUp             = "up"
	HealthDown           = "down"
	HealthJoining        = "joining"
	HealthDiskStalled    = "disk-stalled"
	HealthDiskFull       = "disk-full"
	HealthNetworkStalled = "network-stalled"
	HealthStopping       = "stopping"
	HealthUnknown        = "unknown"
)

// DescribeSettingsChange returns one phrase for each field that differs.
func DescribeSettingsChange(previous, next *twinkvv1.Settings) (changes []string) {
	fields := next.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		from, to := previous.ProtoReflect().Get(field).Interface(), next.ProtoReflect().Get(field).Interface()
		if !field.IsList() && from != to {
			changes = append(changes, fmt.Sprintf("%s from %#v to %#v", field.Name(), from, to))
		}
	}
	if added := next.RevokedNames[min(len(previous.GetRevokedNames()), len(next.RevokedNames)):]; len(added) > 0 {
		changes = append(changes, fmt.Sprintf("revoked_names by adding %q", added))
	}
	return changes
}

// ListCurrentStores returns the twinkvv1.AuditEvent.CurrentStores of an event that results in nodes.
func ListCurrentStores(nodes []topology.Node) (stores []uint32) {
	for _, node := range nodes {
		if node.State == topology.NodeRemoved {
			node.StoreSerial++
		}
		if node.Role == topology.RoleStorage {
			stores = append(stores, uint32(node.GetStore()))
		}
	}
	return stores
}
