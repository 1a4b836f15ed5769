package kv

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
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
