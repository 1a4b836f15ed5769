package transactions

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// These tests draw arbitrary legal commands on few keys. Their expectations come from the old site's keys or from a model of the
// commands, and never from an export.

const (
	// A key with transientTTL outlasts a round of commands, and not expiryWait.
	transientTTL = 20 * time.Second
	expiryWait   = transientTTL + 5*time.Second
	// clientTTL is only used after a promotion, and exceeds longTTL.
	clientTTL         = 5 * time.Hour
	drawnKeyCount     = 4
	roundCommandCount = 25
)

var drawnShards = []base.ShardID{0, limitShard}

// commandRun commits one random command at a time.
type commandRun struct {
	*disaster
	// random does not depend on the schedule, so that runs with one seed and different losses have the same commands.
	random *rand.Rand
	// isResolvable excludes transientTTL and everything that can fail in a resolution.
	isResolvable bool
	applied      []command.Command
}

func runCommandSeeds(t *testing.T, runSeed func(t *testing.T, seed uint64)) {
	for seed := *simtest.FirstSeed; seed < *simtest.FirstSeed+*simtest.SeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}

func runCommands(t *testing.T, seed uint64, script func(r *commandRun)) {
	simtest.RunScenario(t, sim.Options{Seed: seed, ShardCount: 4}, func(c *sim.Cluster) {
		script(&commandRun{disaster: newDisaster(t, c), random: rand.New(rand.NewPCG(seed, 0))})
	})
}

func (r *commandRun) visitKeys(visit func(shard base.ShardID, name string)) {
	for _, shard := range drawnShards {
		for index := range drawnKeyCount {
			visit(shard, fmt.Sprint("key", index))
		}
	}
}

// readItems omits the absent keys.
func (r *commandRun) readItems() map[string]command.Item {
	items := map[string]command.Item{}
	r.visitKeys(func(shard base.ShardID, name string) {
		if item := r.readItem(shard, name); item.Version != 0 {
			items[string(r.makeKey(shard, name))] = item
		}
	})
	return items
}

func (r *commandRun) drawExpiry() command.Expiry {
	ttls := []time.Duration{0, 0, longTTL, transientTTL}
	if r.isResolvable {
		ttls = ttls[:3]
	}
	return command.MakeExpiry(ttls[r.random.IntN(len(ttls))], time.Time{})
}

func (r *commandRun) drawWrite(key []byte, isMultiTag bool) command.Write {
	write := command.Write{Key: key}
	switch kind := r.random.IntN(12); {
	case kind < 2:
		write.Delete = true
	case kind < 3 && !r.isResolvable:
		write.Value, write.Expiry = bytes.Repeat(fmt.Append(nil, "text", r.random.IntN(100)), 10*r.random.IntN(2)), r.drawExpiry()
	case kind < 6:
		write.Value, write.Expiry = fmt.Append(nil, 1000*r.random.IntN(100)), r.drawExpiry()
	default:
		write.Add = &command.Addition{Amount: r.random.Int64N(100) - 50, Min: math.MinInt64, Max: math.MaxInt64}
		if !r.isResolvable && r.random.IntN(2) == 0 {
			write.Add.Min = 0
		}
		if !isMultiTag && r.random.IntN(3) == 0 {
			write.Expiry = r.drawExpiry()
		}
	}
	return write
}

// commitCommand sends only conditions that hold.
func (r *commandRun) commitCommand() {
	var next command.Command
	shards := [][]base.ShardID{drawnShards[:1], drawnShards[1:], drawnShards}[r.random.IntN(3)]
	for _, shard := range shards {
		name := fmt.Sprint("key", r.random.IntN(drawnKeyCount))
		for range 1 + r.random.IntN(2)*r.random.IntN(4) {
			next.Writes = append(next.Writes, r.drawWrite(r.makeKey(shard, name), len(shards) > 1))
			if r.random.IntN(3) == 0 {
				name = fmt.Sprint("key", r.random.IntN(drawnKeyCount))
			}
		}
		if r.random.IntN(4) == 0 {
			next.Conditions = append(next.Conditions, command.Condition{Key: r.makeKey(shard, name), Version: r.readItem(shard, name).Version})
		}
	}
	if r.retryRequest(r.makeRequest(next)).Result.Status == command.StatusApplied {
		next.RequestID = fmt.Appendf(nil, "request-%d", r.requestCount)
		r.applied = append(r.applied, next)
	}
}

func (r *commandRun) commitCommands(count int) {
	for range count {
		r.commitCommand()
	}
}

// describeItems omits the keys with transientTTL.
func describeItems(items map[string]command.Item) map[string]string {
	descriptions := map[string]string{}
	for key, item := range items {
		if !item.Expiry.IsSet() || item.Expiry.GetTTL() > 2*transientTTL {
			descriptions[key] = fmt.Sprintf("value=%s hasTTL=%t", item.Value, item.Expiry.IsSet())
		}
	}
	return descriptions
}

// checkApply requires the keys of the old site without a conflict, and returns the exports.
func (r *commandRun) checkApply(loseTransactions transactionLoss) []byte {
	var expected map[string]command.Item
	areWritesHeld := r.random.IntN(2) == 0
	r.commitCommands(roundCommandCount)
	r.applied = nil
	loseTransactions(r.disaster, promotion.PromoteOptions{HoldWrites: areWritesHeld}, func() {
		r.requestCount = 10 * roundCommandCount // Each loss has used another number of request IDs.
		for round := range 2 {
			if round > 0 || r.random.IntN(2) == 0 {
				r.RunFor(expiryWait)
			}
			r.commitCommands(r.random.IntN(roundCommandCount))
		}
		r.commitTransfer(0, 1, 1)
		expected = r.readItems()
	})
	r.RunFor(time.Duration(r.random.IntN(2)) * expiryWait)
	require.Empty(r.t, r.applyExports())
	actual := r.readItems()
	for _, applied := range r.applied {
		for _, condition := range applied.Conditions {
			_, isExpected := expected[string(condition.Key)]
			if item, isPresent := actual[string(condition.Key)]; isPresent && !isExpected && condition.Version == 0 {
				require.True(r.t, r.hasLaterWrite(applied.RequestID, condition.Key), "key=%s has value=%s, which request=%s required to be absent", condition.Key, item.Value, applied.RequestID)
			}
		}
	}
	if areWritesHeld {
		r.ResumeWrites()
	}
	r.RunFor(expiryWait)
	actual = r.readItems()
	require.Equal(r.t, describeItems(expected), describeItems(actual))
	require.Len(r.t, actual, len(describeItems(expected)), "a key with transientTTL remains")
	return r.getExports()
}

// hasLaterWrite includes the command with requestID.
func (r *commandRun) hasLaterWrite(requestID, key []byte) bool {
	first := slices.IndexFunc(r.applied, func(applied command.Command) bool { return bytes.Equal(applied.RequestID, requestID) })
	return slices.ContainsFunc(r.applied[first:], func(applied command.Command) bool { return command.FindLastWrite(applied.Writes, key) != nil })
}

// describeExportedCommands returns, by their request ID, what does not depend on the schedule in the lines of the commands with one tag.
func describeExportedCommands(t *testing.T, export []byte) map[string][]string {
	type position struct{ Shard, Transaction uint64 }
	requestIDs, lines := map[position]string{}, map[position][]string{}
	for text := range bytes.Lines(export) {
		var at position
		var fields map[string]any
		require.NoError(t, json.Unmarshal(text, &at))
		require.NoError(t, json.Unmarshal(text, &fields))
		if fields["command"] == nil || fields["part"] != nil {
			continue
		}
		if requestID, hasRequest := fields["request_id"].(string); hasRequest {
			requestIDs[at] = requestID
		}
		if fields["key"] != nil || fields["condition_key"] != nil {
			description := fmt.Sprint("hasTTL=", fields["ttl_ms"] != nil)
			for name := range strings.FieldsSeq("key condition_key value delete absent add min max commutative update unconditional expiry_of merged") {
				description += fmt.Sprintf(" %s=%v", name, fields[name])
			}
			lines[at] = append(lines[at], description)
		}
	}
	commands := map[string][]string{}
	for at, requestID := range requestIDs {
		commands[requestID] = lines[at]
	}
	return commands
}

func TestRandomCommandsReturnWithKeysOfOldSite(t *testing.T) {
	runCommandSeeds(t, func(t *testing.T, seed uint64) {
		var fromLog map[string][]string
		runCommands(t, seed, func(r *commandRun) { fromLog = describeExportedCommands(t, r.checkApply(dropTransactions)) })
		for _, loseTransactions := range []transactionLoss{removeSlowTransactions, dropWithoutEntries} {
			runCommands(t, seed, func(r *commandRun) {
				fromHistory := describeExportedCommands(t, r.checkApply(loseTransactions))
				for index, applied := range r.applied {
					// The history merges the commands of one write that have a common key and epoch.
					lines, isExported := fromHistory[string(applied.RequestID)]
					if isExported || len(applied.Writes) > 1 || !r.hasOtherWriter(index) {
						require.Equal(t, fromLog[string(applied.RequestID)], lines, "request=%s", applied.RequestID)
					}
				}
			})
		}
	})
}

// hasOtherWriter reports whether another command than that at index writes its first key.
func (r *commandRun) hasOtherWriter(index int) bool {
	return slices.ContainsFunc(slices.Concat(r.applied[:index], r.applied[index+1:]), func(other command.Command) bool {
		return command.FindLastWrite(other.Writes, r.applied[index].Writes[0].Key) != nil
	})
}

// modelCounter is a key whose value is an integer.
type modelCounter struct {
	value int64
	ttl   time.Duration
}

// executeWrites follows the table in docs/using/expiry.md.
func executeWrites(counters map[string]modelCounter, writes []command.Write) {
	for _, write := range writes {
		next := modelCounter{ttl: write.Expiry.GetTTL()}
		if previous := counters[string(write.Key)]; write.Add == nil {
			next.value, _ = command.ParseCounter(write.Value)
		} else {
			next = modelCounter{previous.value + write.Add.Amount, cmp.Or(next.ttl, previous.ttl)}
		}
		if counters[string(write.Key)] = next; write.Delete {
			delete(counters, string(write.Key))
		}
	}
}

func (r *commandRun) readCounters() map[string]modelCounter {
	counters := map[string]modelCounter{}
	for key, item := range r.readItems() {
		value, _ := command.ParseCounter(item.Value)
		counters[key] = modelCounter{value, item.Expiry.GetTTL().Round(time.Hour)}
	}
	return counters
}

// A client replaces every key, so each dropped command is a conflict. A second promotion then drops the resolutions.
func TestResolutionsExecuteRandomCommands(t *testing.T) {
	runCommandSeeds(t, func(t *testing.T, seed uint64) {
		runCommands(t, seed, func(r *commandRun) {
			r.isResolvable = true
			r.commitCommands(roundCommandCount)
			r.applied = nil
			dropTransactions(r.disaster, promotion.PromoteOptions{}, func() { r.commitCommands(2 + r.random.IntN(10)) })
			r.rejoinOldSite()
			expected := map[string]modelCounter{}
			[]transactionLoss{dropTransactions, removeSlowTransactions}[seed%2](r.disaster, simtest.HeldPromotion, func() {
				var puts []command.Write
				r.visitKeys(func(shard base.ShardID, name string) {
					put := r.makeNote(shard, name, "500000")
					put.Expiry = command.MakeExpiry(time.Duration(r.random.IntN(2))*clientTTL, time.Time{})
					puts = append(puts, put)
				})
				r.commitWrites(puts...)
				r.readItems() // That awaits the intents, and a dry run does not.
				executeWrites(expected, puts)
				require.Len(t, r.applyExports(), len(r.applied))
				outcomes := r.resolveItems(command.ReapplyForce, r.listOpenItems()...)
				require.Subset(t, []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomeAlreadyApplied}, outcomes) // A resent command has the latter.
				for _, applied := range r.applied {
					executeWrites(expected, applied.Writes)
				}
				require.Equal(t, expected, r.readCounters())
			})
			require.Empty(t, r.applyExports())
			require.Equal(t, expected, r.readCounters())
		})
	})
}
