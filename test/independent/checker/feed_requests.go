package checker

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/test/bank"
	"github.com/puvela/twinkv/test/independent/record"
)

// collectFeedEffects finds the write of each change, and enters its version as an effect, so that every later check applies to it.
func (c *checker) collectFeedEffects(reader *consumer) (delivered map[*write]*record.FeedChange) {
	delivered = map[*write]*record.FeedChange{}
	for _, recorded := range c.Writes {
		w := c.writesByID[recorded.ID]
		for _, change := range reader.requests[w.RequestID] {
			if !matchesWrite(change, w) {
				continue
			}
			delivered[w] = change
			isSent := w.start != math.MaxInt64
			if c.fails(PromiseFeedOnce, isSent) {
				c.addExample(PromiseFeedOnce, "consumer=%s has change=%s of write=%d with the attempts %+v", reader.name, change.ID, w.ID, w.Attempts)
			}
			for _, entry := range change.Writes {
				if entry.Version != 0 && isSent {
					c.checkDeliveredEffect(reader, change, c.addEffect(w, entry.Version))
				}
			}
		}
	}
	for _, change := range reader.merged {
		c.collectMergedEffects(reader, change)
	}
	return delivered
}

// collectMergedEffects requires that each value of change is from a write that a consistent promotion has removed.
func (c *checker) collectMergedEffects(reader *consumer, change *record.FeedChange) {
	for _, entry := range change.Writes {
		w := c.writesByID[entry.WriteID]
		if !entry.Delete && c.fails(PromiseFeedWhole, w != nil && w.findMutation(entry.Key) != nil && c.addEffect(w, entry.Version).mayBeMerged()) {
			c.addExample(PromiseFeedWhole, "consumer=%s has change=%s without a request ID, and with %+v of no removed write", reader.name, change.ID, entry)
		}
	}
}

// mayBeMerged reports whether e was put back from the export of a consistent promotion, which joins writes without additions.
func (e *effect) mayBeMerged() bool {
	return e.droppedBy != nil && e.droppedBy.restoration != nil && e.droppedBy.affectedShards[e.write.Shard].RemovesVersion(e.version) &&
		!slices.ContainsFunc(e.write.Mutations, func(mutation record.Mutation) bool { return mutation.Add != nil })
}

// hasMerged reports whether one merged change has every key of e, as e or a later write has left it.
func (r *consumer) hasMerged(e *effect) bool {
	return e.mayBeMerged() && slices.ContainsFunc(r.merged, func(change *record.FeedChange) bool {
		return !slices.ContainsFunc(e.write.Mutations, func(mutation record.Mutation) bool {
			return !slices.ContainsFunc(change.Writes, func(entry record.FeedWrite) bool {
				return entry.Key == mutation.Key && (entry.Delete || entry.Version >= e.version && getGeneration(entry.Version) == getGeneration(e.version))
			})
		})
	})
}

// matchesWrite reports whether change has exactly the mutations of w.
func matchesWrite(change *record.FeedChange, w *write) bool {
	return !change.IsPartial && len(change.Writes) == len(w.Mutations) && !slices.ContainsFunc(w.Mutations, func(mutation record.Mutation) bool {
		return !slices.ContainsFunc(change.Writes, func(entry record.FeedWrite) bool {
			if entry.Key != mutation.Key || entry.Delete != mutation.Delete {
				return false
			}
			if mutation.Add != nil {
				return entry.Add != nil && *entry.Add == mutation.Add.Amount
			}
			return entry.Delete || entry.WriteID == w.ID
		})
	})
}

// checkDeliveredEffect requires that no promotion has dropped e, unless "dr reconcile apply" has put it back as change.
func (c *checker) checkDeliveredEffect(reader *consumer, change *record.FeedChange, e *effect) {
	if c.fails(PromiseFeedFinal, e.droppedBy == nil || e.droppedBy.restoration != nil && change.Cause == record.CauseReapplied) {
		c.addExample(PromiseFeedFinal, "consumer=%s keeps change=%s of write=%d, version=%d, which generation=%d dropped",
			reader.name, change.ID, e.write.ID, e.version, e.droppedBy.Generation)
	}
}

// checkFeedRequests requires one whole change for each request that has taken effect and was not dropped, and no other change.
func (c *checker) checkFeedRequests(reader *consumer, delivered map[*write]*record.FeedChange) {
	explained := map[*record.FeedChange]bool{}
	for _, w := range c.writesByID {
		change := delivered[w]
		explained[change] = true
		isRetained := slices.ContainsFunc(w.effects, func(e *effect) bool {
			return e.droppedBy == nil || e.droppedBy.restoration != nil && e.isAcknowledged
		})
		if change == nil && slices.ContainsFunc(w.effects, reader.hasMerged) {
			c.result.Figures["feed/"+reader.name+"/merged_writes"]++
		} else if change == nil && isRetained && reader.mayHaveSkipped(c.computeCommitPeriod(w)) {
			c.result.Figures["feed/"+reader.name+"/skipped_writes"]++
		} else if isRetained && reader.isFinished && c.fails(PromiseFeedOnce, change != nil) {
			c.addExample(PromiseFeedOnce, "consumer=%s lacks write=%d of shard=%d with the attempts %+v", reader.name, w.ID, w.Shard, w.Attempts)
		}
		// A delete has no version in the feed.
		if change != nil && !isRetained && c.fails(PromiseFeedOnce, c.mayHaveUnseenEffect(w) && !c.isFinallyRejected(w) || change.Cause == record.CauseReapplied) {
			c.addExample(PromiseFeedOnce, "consumer=%s has change=%s of the rejected or dropped write=%d with the attempts %+v", reader.name, change.ID, w.ID, w.Attempts)
		}
	}
	for _, history := range c.Ledgers.Histories {
		c.checkFeedTransfers(reader, history, explained)
	}
	for requestID, changes := range reader.requests {
		if c.fails(PromiseFeedOnce, len(changes) == 1) {
			c.addExample(PromiseFeedOnce, "consumer=%s has request_id=%q in change=%s and in change=%s", reader.name, requestID, changes[0].ID, changes[1].ID)
		} else if c.fails(PromiseFeedWhole, explained[changes[0]]) {
			c.addExample(PromiseFeedWhole, "consumer=%s has a change that equals no request: %.600v", reader.name, *changes[0])
		}
	}
}

// computeCommitPeriod returns the lifetime of w, up to the first answer that has shown its only effect.
func (c *checker) computeCommitPeriod(w *write) record.Interval {
	period, _ := c.computeLifetime(w)
	if len(w.effects) == 1 {
		period.End = min(period.End, w.effects[0].getExposureTime())
	}
	return period
}

// mayHaveSkippedTransfer is mayHaveSkipped for the calls of t. The cluster finishes an unanswered one within transferTimeout.
func (r *consumer) mayHaveSkippedTransfer(history *record.LedgerHistory, t *bank.Transaction) bool {
	const transferTimeout = 30 * time.Second
	return slices.ContainsFunc(history.Calls, func(call *bank.Call) bool {
		return call.Transaction == t && r.mayHaveSkipped(record.Interval{Start: int64(call.Start), End: int64(min(call.End, call.Start+transferTimeout))})
	})
}

// isFinallyRejected reports whether w has a rejection that no promotion can have dropped.
func (c *checker) isFinallyRejected(w *write) bool {
	return slices.ContainsFunc(w.Attempts, func(attempt record.Attempt) bool {
		return isRejection(attempt.Code) && c.findPromotionDropping(w, &attempt) == nil
	})
}

// checkFeedTransfers compares the changes with the final read-back, which checkTransfers compares with the answers.
func (c *checker) checkFeedTransfers(reader *consumer, history *record.LedgerHistory, explained map[*record.FeedChange]bool) {
	final := findReadBack(history)
	applied, broken := history.FindApplied(final.Values), history.ListBroken(final.Values)
	for _, t := range history.Transactions {
		changes := reader.requests[t.RequestID]
		if len(changes) > 0 && slices.Contains(broken, t) {
			c.result.Figures["feed/"+reader.name+"/partial_changes"]++
			explained[changes[0]] = changes[0].IsPartial
		} else if len(changes) > 0 {
			explained[changes[0]] = matchesTransaction(changes[0], t) && (!changes[0].IsPartial || c.mayHaveLostConditions(history, t))
		}
		if len(changes) == 0 && applied.Contains(t) && reader.mayHaveSkippedTransfer(history, t) {
			c.result.Figures["feed/"+reader.name+"/skipped_transfers"]++
		} else if reader.isFinished && final.IsAnswered() && c.fails(PromiseFeedOnce, applied.Contains(t) == (len(changes) > 0)) {
			c.addExample(PromiseFeedOnce, "consumer=%s has %d changes of %.600s, which has is_applied=%t in the read-back", reader.name, len(changes), t, applied.Contains(t))
		}
	}
}

// matchesTransaction reports whether change has exactly the writes of t. The additions to one key may be merged.
func matchesTransaction(change *record.FeedChange, t *bank.Transaction) bool {
	type keyEffect struct {
		amount int64
		value  string
	}
	expected, actual := map[string]keyEffect{}, map[string]keyEffect{}
	for _, write := range t.Writes {
		if write.Add != nil {
			expected[write.Key] = keyEffect{amount: expected[write.Key].amount + write.Add.Amount}
		} else {
			expected[write.Key] = keyEffect{value: write.Value}
		}
	}
	for _, write := range change.Writes {
		if write.Add != nil {
			actual[write.Key] = keyEffect{amount: actual[write.Key].amount + *write.Add}
		} else {
			actual[write.Key] = keyEffect{value: write.Text}
		}
	}
	return maps.Equal(expected, actual)
}

// mayHaveLostConditions reports whether the next promotion may have dropped a part of t that has only conditions. Its change
// is then partial, although it has every write.
func (c *checker) mayHaveLostConditions(history *record.LedgerHistory, t *bank.Transaction) bool {
	start := int64(history.FindFirstCall(t).Start)
	index := slices.IndexFunc(c.promotions, func(p *promotion) bool { return start <= p.FencedAt })
	return index >= 0 && c.promotions[index].HasConfirmedLoss && slices.ContainsFunc(t.Conditions, func(condition bank.Condition) bool {
		tagPrefix, _, _ := strings.Cut(condition.Key, "}")
		return !slices.ContainsFunc(t.Writes, func(write bank.Write) bool { return strings.HasPrefix(write.Key, tagPrefix+"}") })
	})
}

// checkFeedIDs requires that both consumers have the same ID for a request.
func (c *checker) checkFeedIDs(consumers []*consumer) {
	for requestID, changes := range consumers[0].requests {
		if others := consumers[1].requests[requestID]; len(others) > 0 && c.fails(PromiseFeedOnce, others[0].ID == changes[0].ID) {
			c.addExample(PromiseFeedOnce, "request_id=%q is change=%s for one consumer, and change=%s for the other", requestID, changes[0].ID, others[0].ID)
		}
	}
}
