package recorder

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

// The keys of a run, after its prefix:
//
//	{gG}/k/N   overwritten and deleted; the keys of group G are in one shard
//	{gG}/r/N   written once, by a transaction, so the read-back shows whether that was applied
//	{cG}/k/sum  a counter; each addition also puts {cG}/k/last and {cG}/r/N
//	p/N        written once, with sequential N, in any shard
//	{limit}/   at or beyond a size limit
const (
	groupKeyCount        = 4
	minValueSize         = 24
	maxOrdinaryValueSize = 200
	counterCount         = 8
	// maxCounterValue and maxAmount make about one addition in four exceed a bound.
	maxCounterValue = 1_000_000
	maxAmount       = maxCounterValue / 2
)

// group holds the last version that any response showed for each key, as a guess for conditions.
type group [groupKeyCount]atomic.Uint64

// chooseGroup is log-uniform: the first group gets 1/log2(GroupCount+1) of the requests.
func (r *recorder) chooseGroup() int {
	return min(int(math.Pow(float64(len(r.groups)+1), rand.Float64())), len(r.groups)) - 1
}

func (r *recorder) formatGroupPrefix(groupIndex int) string {
	return fmt.Sprintf("%s{g%d}/k/", r.prefix, groupIndex)
}

func (r *recorder) formatGroupKey(groupIndex, keyIndex int) string {
	return fmt.Sprintf("%s%d", r.formatGroupPrefix(groupIndex), keyIndex)
}

func (r *recorder) formatPaymentKey(number uint64) string {
	return fmt.Sprintf("%sp/%09d", r.prefix, number)
}

func (r *recorder) rememberVersion(key string, version uint64) {
	var groupIndex, keyIndex int
	if _, err := fmt.Sscanf(strings.TrimPrefix(key, r.prefix), "{g%d}/k/%d", &groupIndex, &keyIndex); err == nil {
		r.groups[groupIndex][keyIndex].Store(version)
	}
}

func (r *recorder) guessCondition(groupIndex, keyIndex int) record.Condition {
	return record.Condition{Key: r.formatGroupKey(groupIndex, keyIndex), Version: r.groups[groupIndex][keyIndex].Load()}
}

func newPut(key string) record.Mutation {
	return record.Mutation{Key: key, ValueSize: minValueSize + rand.IntN(maxOrdinaryValueSize-minValueSize)}
}

// newMutation is a delete one time in five.
func newMutation(key string) record.Mutation {
	if rand.IntN(5) == 0 {
		return record.Mutation{Key: key, Delete: true}
	}
	return newPut(key)
}

// runAction runs one random request.
func (r *recorder) runAction() {
	switch draw := rand.IntN(100); {
	case draw < 60:
		r.runWrite(r.chooseWrite())
	case draw < 62:
		r.runScan(&record.Read{Key: r.chooseCounterPrefix() + "k/", IsTagged: true}, groupKeyCount+1)
	case draw < 88:
		r.runGet(r.chooseKey())
	case draw < 96:
		r.runScan(&record.Read{Key: r.formatGroupPrefix(r.chooseGroup()), IsTagged: true}, groupKeyCount+1)
	case draw < 98:
		r.runScan(&record.Read{Key: r.formatGroupPrefix(r.chooseGroup()), IsTagged: true}, 1+rand.IntN(2))
	default:
		var keys []string
		var writes []*record.Write
		for range 1 + rand.IntN(5) {
			keys, writes = append(keys, r.chooseKey()), append(writes, r.chooseWrite())
		}
		r.options.Restrictions.runUnlessSuspended(func() { r.runBatch(keys, writes) })
	}
}

func (r *recorder) chooseKey() string {
	if count := r.payments.countBefore(time.Now()); count > 0 && rand.IntN(4) == 0 {
		age := uint64(math.Pow(float64(count), rand.Float64()))
		return r.formatPaymentKey(count + 1 - age)
	}
	return r.formatGroupKey(r.chooseGroup(), rand.IntN(groupKeyCount))
}

func (r *recorder) chooseWrite() *record.Write {
	groupIndex, keyIndexes := r.chooseGroup(), rand.Perm(groupKeyCount)
	key := r.formatGroupKey(groupIndex, keyIndexes[0])
	switch draw := rand.IntN(100); {
	case draw < 8:
		return r.newAddition()
	case draw < 40:
		key = r.formatPaymentKey(r.payments.addPayment())
		return r.newWrite([]record.Condition{{Key: key}}, newPut(key))
	case draw < 62:
		return r.newWrite(nil, newMutation(key))
	case draw < 80:
		return r.newWrite([]record.Condition{r.guessCondition(groupIndex, keyIndexes[0])}, newMutation(key))
	}
	var conditions []record.Condition
	for _, keyIndex := range rand.Perm(groupKeyCount)[:rand.IntN(3)] {
		conditions = append(conditions, r.guessCondition(groupIndex, keyIndex))
	}
	write := r.newWrite(conditions, newMutation(key), newMutation(r.formatGroupKey(groupIndex, keyIndexes[1])))
	write.Mutations = append(write.Mutations, newPut(fmt.Sprintf("%s{g%d}/r/%d", r.prefix, groupIndex, write.ID)))
	return write
}

func (r *recorder) chooseCounterPrefix() string {
	return fmt.Sprintf("%s{c%d}/", r.prefix, rand.IntN(counterCount))
}

// newAddition also puts a key of its own, so that the read-back shows the version of every retained addition.
func (r *recorder) newAddition() *record.Write {
	prefix := r.chooseCounterPrefix()
	addition := &record.Addition{Amount: rand.Int64N(2*maxAmount+1) - maxAmount, Max: maxCounterValue}
	write := r.newWrite(nil, record.Mutation{Key: prefix + "k/sum", Add: addition}, newPut(prefix+"k/last"))
	write.Mutations = append(write.Mutations, newPut(fmt.Sprint(prefix, "r/", write.ID)))
	return write
}

// drawBothSites makes one request in eight require both sites.
func (r *recorder) drawBothSites() bool {
	return rand.IntN(8) == 0
}

// scanRecentPayments scans every shard for the last 300 payments, in about two pages.
func (r *recorder) scanRecentPayments() {
	count := r.payments.countBefore(time.Now())
	key := r.formatPaymentKey(count)
	r.runScan(&record.Read{
		Key: key[:len(key)-3], StartKey: r.formatPaymentKey(count - min(count, 300)), IsUnordered: rand.IntN(4) == 0,
	}, 250)
}

// writeAtLimit writes a key, a value or a request of the largest size, or of one byte more, and reads it.
func (r *recorder) writeAtLimit() {
	const maxKeySize, maxValueSize, maxRequestSize = 4 << 10, 1 << 20, 4 << 20
	key := r.prefix + "{limit}/"
	mutations := []record.Mutation{newPut(key)}
	switch draw := rand.IntN(20); {
	case draw < 10:
		mutations[0].Key += strings.Repeat("k", maxKeySize-len(key)+draw%2)
	case draw == 10:
		mutations[0].ValueSize = maxValueSize
	case draw < 16:
		mutations[0].ValueSize = maxValueSize + 1
	default:
		mutations = nil
		for index := range maxRequestSize / maxValueSize {
			mutations = append(mutations, record.Mutation{Key: fmt.Sprint(key, index), ValueSize: maxValueSize})
		}
	}
	r.runWrite(r.newWrite(nil, mutations...))
	r.runGet(mutations[0].Key)
}
