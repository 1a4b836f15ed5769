package kv

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

// restoredTerm is the first term whose versions exceed those of four generations.
const restoredTerm = base.Term(4*base.VersionsPerGeneration/base.VersionsPerTerm) + 1

func setTerms(log []raft.Entry, term base.Term) []raft.Entry {
	for index := range log {
		log[index].Term = base.MakeRecoveryTerm(log[index].Term.GetRecoveryNumber()) + term
	}
	return log
}

func TestDeltaOfRestoredShardOmitsUnchangedRecords(t *testing.T) {
	const recordCount = 2000
	shared := setTerms(makePaymentWrites(raft.Entry{}, "shared", false, rand.New(rand.NewPCG(1, 1)).Perm(recordCount)), restoredTerm)
	source := openTestImage(t, 1, setTerms(appendAfterRecovery(shared, nil), restoredTerm))
	require.Less(t, exchangeDeltas(t, source, openTestImage(t, 1, shared)), recordCount*paymentValueSize/100)
}

// The dropped entry has a later term, whose versions have the same upper bits as those after the recovery.
func TestRestoredShardDoesNotDescendFromDroppedEntry(t *testing.T) {
	shared := setTerms(makePaymentWrites(raft.Entry{}, "shared", false, []int{1}), restoredTerm-2)
	recovered := appendAfterRecovery(shared, makePaymentWrites(raft.Entry{}, "later", false, []int{2}))
	for index := len(shared); index < len(recovered); index++ {
		recovered[index].Term = base.MakeRecoveryTerm(1) + restoredTerm - 2
	}
	changed, err := openTestImage(t, 1, recovered).ListChangedKeys(replicamerge.LaggingState{Ancestor: raft.EntryID{Term: restoredTerm, Index: 2}, Epoch: 1})
	require.NoError(t, err)
	require.Equal(t, recordloss.AllUserKeys, changed)
}
