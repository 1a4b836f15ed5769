package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"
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
