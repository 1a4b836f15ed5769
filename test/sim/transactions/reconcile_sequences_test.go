package transactions

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// A sequence has one letter for each operation on its key: a adds, d deletes, p puts, t puts with longTTL, and e puts with
// shortTTL. The upper-case letter is the same write in a multi-tag transaction.
const (
	sequenceOperations = "aAdDpPtTeE"
	maxSequenceLength  = 3
	shortTTL, longTTL  = time.Millisecond, time.Hour
	// expiryTimeout is the time after which a shard has removed a key with shortTTL.
	expiryTimeout = 3 * time.Second
)

func listSequences() []string {
	sequences := strings.Split(sequenceOperations, "")
	for index := 0; len(sequences[index]) < maxSequenceLength; index++ {
		for _, operation := range sequenceOperations {
			sequences = append(sequences, sequences[index]+string(operation))
		}
	}
	return sequences
}

func (d *disaster) makeSequenceWrites(sequence string, step int) []command.Write {
	operation := sequence[step : step+1]
	write := d.makeNote(limitShard, sequence, fmt.Sprint(100*(step+1)))
	switch strings.ToLower(operation) {
	case "a":
		write = d.makeLimitAddition(sequence, 1<<step, math.MaxInt64)
	case "d":
		write = command.Write{Key: write.Key, Delete: true}
	case "t":
		write.Expiry = command.MakeExpiry(longTTL, time.Time{})
	case "e":
		write.Expiry = command.MakeExpiry(shortTTL, time.Time{})
	}
	if operation == strings.ToLower(operation) {
		return []command.Write{write}
	}
	return []command.Write{write, d.makeNote(base.ShardID(step)%laggingShard, sequence, operation)}
}

// commitSequences executes the sequences concurrently. It calls endStep after each of their steps.
func (d *disaster) commitSequences(endStep func()) {
	for step := range maxSequenceLength {
		var calls []*call
		for _, sequence := range listSequences() {
			if step < len(sequence) {
				calls = append(calls, d.startWrite(d.makeSequenceWrites(sequence, step)...))
			}
		}
		for _, started := range calls {
			d.requireApplied(started)
		}
		endStep()
	}
}

// readSequenceResults returns the value of the key of each sequence, and whether it has a ttl.
func (d *disaster) readSequenceResults() map[string]string {
	results := map[string]string{}
	for query, hasMore := (command.Query{Kind: command.QueryScan}), true; hasMore; {
		page := d.retryRequest(command.Request{Shard: limitShard, Query: query}).Page
		for _, item := range page.Items {
			results[string(item.Key)], query.After = fmt.Sprintf("value=%s hasTTL=%t", item.Value, item.Expiry.IsSet()), item.Key
		}
		hasMore = page.HasMore
	}
	return results
}

func TestAllShortSequencesReturnWithAcknowledgedValues(t *testing.T) {
	t.Parallel()
	for lossName, loseTransactions := range map[string]transactionLoss{"dropped": dropTransactions, "removed": removeSlowTransactions, "without entries": dropWithoutEntries} {
		for _, expiresBetweenSteps := range []bool{false, true} {
			for _, holdsWrites := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s,expiresBetweenSteps=%t,holdsWrites=%t", lossName, expiresBetweenSteps, holdsWrites), func(t *testing.T) {
					runDisaster(t, func(d *disaster) { d.checkSequences(loseTransactions, expiresBetweenSteps, holdsWrites) })
				})
			}
		}
	}
}

func (d *disaster) checkSequences(loseTransactions transactionLoss, expiresBetweenSteps, holdsWrites bool) {
	var options promotion.PromoteOptions
	if holdsWrites {
		options = simtest.HeldPromotion
	}
	var expected map[string]string
	loseTransactions(d, options, func() {
		d.commitSequences(func() {
			if expiresBetweenSteps {
				d.RunFor(expiryTimeout)
			}
		})
		d.RunFor(expiryTimeout)
		expected = d.readSequenceResults()
	})
	if !holdsWrites { // A shard reads its tombstones only after a client's command.
		d.commitWrites(command.Write{Key: d.makeKey(limitShard, "unrelated"), Delete: true})
	}
	require.Empty(d.t, d.applyExports())
	if holdsWrites {
		d.ResumeWrites()
	}
	d.RunFor(expiryTimeout)
	require.Equal(d.t, expected, d.readSequenceResults())
}
