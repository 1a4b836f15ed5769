package plantransfer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
)

// The nodes have different plans, so that a mixture of their parts would show.
func TestPlanIsWholeDespiteLostAndRepeatedParts(t *testing.T) {
	plans := map[base.NodeID][]byte{1: bytes.Repeat([]byte("abc"), PartSize), 2: bytes.Repeat([]byte("12345"), PartSize/2)}
	rapid.Check(t, func(t *rapid.T) {
		var receiver Receiver
		now, offsets, sent := env.Instant(1), map[base.NodeID]*uint64{}, map[base.NodeID][]*controlpb.PlanPart{}
		exchange := func(sender base.NodeID, selectPart func([]*controlpb.PlanPart) *controlpb.PlanPart) (isComplete bool) {
			sent[sender] = append(sent[sender], MakePart(plans[sender], offsets[sender]))
			part := selectPart(sent[sender])
			require.LessOrEqual(t, len(part.Data), PartSize)
			offsets[sender] = receiver.ReceivePart(now, sender, part)
			plan := receiver.TakePlan()
			require.True(t, plan == nil || bytes.Equal(plan, plans[sender]))
			return plan != nil
		}
		for range rapid.IntRange(0, 30).Draw(t, "exchange count") {
			if rapid.IntRange(0, 7).Draw(t, "pause") == 0 {
				now = now.Add(2 * senderTimeout)
			}
			exchange(base.NodeID(rapid.IntRange(1, 2).Draw(t, "sender")), func(parts []*controlpb.PlanPart) *controlpb.PlanPart {
				return parts[len(parts)-1-rapid.IntRange(0, len(parts)-1).Draw(t, "age")]
			})
		}
		now = now.Add(2 * senderTimeout)
		for count := 0; !exchange(1, func(parts []*controlpb.PlanPart) *controlpb.PlanPart { return parts[len(parts)-1] }); count++ {
			require.Less(t, count, 3)
		}
	})
}

func TestOnlyOneNodeIsAskedForParts(t *testing.T) {
	var receiver Receiver
	offer := MakePart(make([]byte, 2*PartSize), nil)
	require.Nil(t, receiver.ReceivePart(1, 3, &controlpb.PlanPart{PlanSize: MaxPlanSize + 1}))
	require.NotNil(t, receiver.ReceivePart(1, 1, offer))
	require.Nil(t, receiver.ReceivePart(2, 2, offer))
	require.NotNil(t, receiver.ReceivePart(env.Instant(2).Add(senderTimeout), 2, offer))
}
