package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/metadata/metadatatest"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestDecreasingStateIDIsRefused(t *testing.T) {
	state := metadatatest.NewState(t)
	require.NoError(t, state.ApplyChange(&controlpb.Change{Mode: &controlpb.ModeState{ActiveId: 5}}))
	change := &controlpb.Change{Mode: &controlpb.ModeState{ActiveId: 4}, Roles: &controlpb.SiteRoles{Fenced: true}}
	require.ErrorContains(t, state.ApplyChange(change), "stateID=4 is below the active stateID=5")
	require.EqualValues(t, 5, state.Mode.ActiveID)
	require.False(t, state.IsFenced())
}

// Encode names each field, so it could drop a new one from every checkpoint.
func TestEncodeKeepsEveryField(t *testing.T) {
	state := metadatatest.NewState(t)
	stored := state.Stored.ProtoReflect()
	fields := stored.Descriptor().Fields()
	scalars := map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.StringKind: "x", protoreflect.BytesKind: []byte{1},
		protoreflect.Uint32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1), protoreflect.Sfixed64Kind: int64(1), protoreflect.Fixed64Kind: uint64(1),
		protoreflect.Int64Kind: int64(1),
	}
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case stored.Has(field):
		case field.IsList():
			list := stored.Mutable(field).List()
			list.Append(list.NewElement())
		case field.Message() != nil:
			stored.Mutable(field)
		default:
			stored.Set(field, protoreflect.ValueOf(scalars[field.Kind()]))
		}
		require.True(t, state.Encode().ProtoReflect().Has(fields.Get(index)), "field=%s", fields.Get(index).Name())
	}
}

func TestTopologyUpdateReachesCurrentFromEveryVersion(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		stored := metadatatest.NewState(t).Encode()
		stored.StateIdGaps = controlpb.EncodeStateIDGaps(base.StateIDGaps{{First: 8, Last: 10}})
		state, err := metadata.DecodeState(stored)
		require.NoError(property, err)
		history := []*topology.Topology{state.Topology}
		for range rapid.IntRange(1, 80).Draw(property, "change count") {
			id := base.NodeID(rapid.IntRange(5, 8).Draw(property, "node"))
			change := &controlpb.Change{}
			if rapid.Bool().Draw(property, "changes a layout") {
				change.Layouts = &controlpb.LayoutChanges{
					Shards:  []uint32{rapid.Uint32Max(metadatatest.ShardCount-1).Draw(property, "shard")},
					Layouts: controlpb.PackLayouts([]topology.Layout{{id}}),
				}
			} else {
				change.Nodes = append(change.Nodes, proto.CloneOf(state.FindRecord(id)))
				change.Nodes[0].Node.StoreSerial++
			}
			require.NoError(property, state.ApplyChange(change))
			history = append(history, state.Topology)
		}
		require.EqualValues(property, len(history), state.Topology.Version)
		for _, earlier := range history {
			updated, _, err := state.GetTopologyUpdate(earlier.Version).ApplyTo(earlier)
			require.NoError(property, err)
			require.Equal(property, state.Topology, updated)
		}
	})
}
