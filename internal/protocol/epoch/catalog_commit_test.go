package epoch

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestSupportWaitsUntilCatalogOfClaimsIsDurable(t *testing.T) {
	n := startNode(t)
	n.deliverMessages(t, message{kind: kindClaims, epoch: 6, catalogEpoch: 5, id: 7, data: appendClaim(nil, claim{serial: 1, term: 9})})
	n.syncRecords()
	require.Len(t, n.sent, 1)
	require.Equal(t, kindFetch, n.sent[0].kind)
	require.Empty(t, n.deliverMessages(t, message{kind: kindRecords, data: appendRecords(nil, []record{{5, 100, 1}})}))
	n.syncRecords()
	require.Equal(t, kindSupport, n.sent[0].kind)
	require.EqualValues(t, 5, n.sent[0].catalogEpoch)
}

func TestSupportWithUnknownRecordAbandonsRound(t *testing.T) {
	n := startNode(t)
	n.machine.Advance(1, 1)
	require.Equal(t, phaseReport, n.machine.coordinator.phase)
	n.deliverMessages(t, message{kind: kindSupport, epoch: 1, catalogEpoch: 1})
	n.syncRecords()
	require.Zero(t, n.machine.GetCatalog().GetNewest())
}

func TestUncommittedRecordIsNotSentAfterRestart(t *testing.T) {
	n := startNode(t)
	first, skipped, last := record{5, 100, 1}, record{6, 200, 1}, record{8, 300, 1}
	n.deliverMessages(t,
		message{kind: kindRecords, data: appendRecords(nil, []record{first, skipped})},
		message{kind: kindRecords, epoch: skipped.epoch, id: uint64(first.epoch), data: appendRecords(nil, []record{last})})
	n.syncRecords()
	n.restartNode(t)
	require.Equal(t, appendRecords(nil, []record{first, last}), n.deliverMessages(t, message{kind: kindFetch})[0].data)
	require.EqualValues(t, first.epoch, n.deliverMessages(t, message{kind: kindFetch, epoch: skipped.epoch})[0].id)
}

// fetchCatalog exchanges messages until n has the newest record of source.
func (n *testNode) fetchCatalog(t *testing.T, source *testNode) {
	requests := []message{{kind: kindFetch, epoch: n.machine.GetCatalog().GetNewest().Epoch}}
	for range 2 {
		requests = n.deliverMessages(t, source.deliverMessages(t, requests...)[0])
	}
	require.Equal(t, source.machine.GetCatalog().GetNewest(), n.machine.GetCatalog().GetNewest())
}

// Two coordinators fail with one uncommitted record each, and the first returns and commits its record.
func TestFetchCompletesCatalogAfterTwoCoordinatorCrashes(t *testing.T) {
	committed, skipped, last := record{206, 2060, 1}, record{207, 2070, 1}, record{208, 2080, 1}
	for _, commonCount := range []base.Epoch{1, chunkLength - 1, chunkLength} {
		for _, hasCommittedRecord := range []bool{false, true} {
			t.Run(fmt.Sprint(commonCount, hasCommittedRecord), func(t *testing.T) {
				var common []record
				for epoch := range commonCount {
					common = append(common, record{epoch + 1, int64(epoch), 1})
				}
				startWithRecords := func(records ...record) *testNode {
					n := startNode(t)
					n.deliverMessages(t, message{kind: kindRecords, data: appendRecords(nil, slices.Concat(common, records))})
					return n
				}
				n, source := startWithRecords(), startWithRecords(committed, last)
				if hasCommittedRecord {
					n.fetchCatalog(t, startWithRecords(committed))
				}
				n.fetchCatalog(t, startWithRecords(skipped))
				n.fetchCatalog(t, source)
				n.syncRecords()
				n.restartNode(t)
				require.Equal(t, source.deliverMessages(t, message{kind: kindFetch}), n.deliverMessages(t, message{kind: kindFetch}))
			})
		}
	}
}

func TestNoTimeSelectsUncommittedRecordOfPreviousGeneration(t *testing.T) {
	n := startNode(t)
	first, skipped, last := record{5, 100, 1}, record{6, 200, 1}, record{8, 300, 1}
	n.deliverMessages(t,
		message{kind: kindRecords, data: appendRecords(nil, []record{first, skipped})},
		message{kind: kindRecords, epoch: skipped.epoch, id: uint64(first.epoch), data: appendRecords(nil, []record{last})})
	n.machine.SetIdentity(1, 2, n.incarnation)
	require.Equal(t, first.epoch, n.machine.GetLineage().FindInPreviousGeneration(skipped.unixMilli).Epoch)
	require.Equal(t, last.epoch, n.machine.GetLineage().FindInPreviousGeneration(last.unixMilli).Epoch)
}
