package reconcile

import (
	"math"
	"math/big"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reapplier"
)

// A busy account would give a new rank to every few transactions, because each debit follows the earlier credits. That is
// unnecessary if the counter is funded: its present value keeps the additions of a batch within their bounds in every order.

// minFundedAccessCount is the number of additions from which a counter is worth a read.
const minFundedAccessCount = 16

// counterDemand sums the accesses of a batch to one key.
type counterDemand struct {
	shard                 base.ShardID
	key                   []byte
	debitSum, creditSum   big.Int
	highestMin, lowestMax int64
	hasOtherAccess        bool
}

func (d *counterDemand) addAccess(addition *command.Addition) {
	if addition == nil {
		d.hasOtherAccess = true
		return
	}
	sum := &d.creditSum
	if addition.Amount < 0 {
		sum = &d.debitSum
	}
	sum.Add(sum, big.NewInt(addition.Amount))
	d.highestMin, d.lowestMax = max(d.highestMin, addition.Min), min(d.lowestMax, addition.Max)
}

func (d *counterDemand) isFundedBy(value int64) bool {
	low, high := new(big.Int).Add(big.NewInt(value), &d.debitSum), new(big.Int).Add(big.NewInt(value), &d.creditSum)
	return low.Cmp(big.NewInt(d.highestMin)) >= 0 && high.Cmp(big.NewInt(d.lowestMax)) <= 0
}

// listBusyCounters returns the keys with at least minFundedAccessCount accesses, all of which are commutative additions.
func listBusyCounters(transactions []*scheduledTransaction) (busy []*counterDemand, _ error) {
	counts, demands := map[uint64]int{}, map[uint64]*counterDemand{}
	for _, t := range transactions {
		for _, contents := range t.listContents() {
			if err := visitAccesses(contents, func(hash uint64, _ []byte, _ *command.Addition) { counts[hash]++ }); err != nil {
				return nil, err
			}
		}
	}
	var listed []*counterDemand
	for _, t := range transactions {
		for _, contents := range t.listContents() {
			err := visitAccesses(contents, func(hash uint64, key []byte, addition *command.Addition) {
				if counts[hash] < minFundedAccessCount {
					return
				}
				if demands[hash] == nil {
					demands[hash] = &counterDemand{shard: contents.Shard, key: key, highestMin: math.MinInt64, lowestMax: math.MaxInt64}
					listed = append(listed, demands[hash])
				}
				if contents.withheldReason != "" { // Its shard may have no leader to ask.
					addition = nil
				}
				demands[hash].addAccess(addition)
			})
			if err != nil {
				return nil, err
			}
		}
	}
	for _, demand := range listed {
		if !demand.hasOtherAccess {
			busy = append(busy, demand)
		}
	}
	return busy, nil
}

// findFundedCounters returns the hashes of their keys. A client can still use up the funds, which then is a conflict.
func (r *applyRun) findFundedCounters(transactions []*scheduledTransaction) (isFunded map[uint64]bool, _ error) {
	demands, err := listBusyCounters(transactions)
	if err != nil {
		return nil, err
	}
	reads := make([]reapplier.Read, len(demands))
	for index, demand := range demands {
		reads[index] = reapplier.Read{Shard: demand.shard, Query: command.Query{Kind: command.QueryGet, Key: demand.key}, MaxValueSize: maxCounterReadSize}
	}
	pages, err := r.window.reapplier.ReadPages(reads)
	isFunded = map[uint64]bool{}
	for index, demand := range demands {
		hash, value, isInteger := xxhash.Sum64(demand.key), int64(0), true
		if previewed, isPreviewed := r.outlines[demand.shard].getGroup().conflicts.counters[hash]; isPreviewed {
			value = previewed
		} else if items := pages[index].Items; len(items) > 0 {
			value, isInteger = command.ParseCounter(items[0].Value)
		}
		isFunded[hash] = isInteger && demand.isFundedBy(value)
	}
	return isFunded, err
}

// maxCounterReadSize exceeds the size of every counter, so a truncated value is none.
const maxCounterReadSize = 32
