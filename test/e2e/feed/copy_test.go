package feed

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
)

// feedCopy is a consumer that builds its keys only from the feed. It often crashes, and then continues from its last cursor.
type feedCopy struct {
	options client.FeedOptions
	// pending has the changes after the last cursor.
	pending []client.Change

	mutex sync.Mutex // Guards the fields below.
	// states has one element for each cursor that no rollback has discarded.
	states        []copyState
	changeIDs     map[string]bool
	countsByCause map[client.Cause]int
	rollbackCount int
	err           error
}

type copyState struct {
	cursor   string
	snapshot client.Snapshot
	values   map[string]string
	// changeIDs are those of the transactions since the previous state.
	changeIDs []string
}

// startCopy follows the feed from options.Snapshot, which must have no key, until the test ends.
func (f *fixture) startCopy(options client.FeedOptions) *feedCopy {
	c := &feedCopy{options: options, changeIDs: map[string]bool{}, countsByCause: map[client.Cause]int{}}
	c.states = []copyState{{snapshot: options.Snapshot, values: map[string]string{}}}
	ctx, cancel := context.WithCancel(f.Context)
	var consumer sync.WaitGroup
	consumer.Go(func() {
		for ctx.Err() == nil && c.followUntilCrash(ctx, f.store) {
		}
	})
	f.T.Cleanup(func() {
		cancel()
		consumer.Wait()
	})
	return c
}

// followUntilCrash returns false after a failure.
func (c *feedCopy) followUntilCrash(ctx context.Context, store *client.Client) bool {
	options := c.options
	if cursor := c.states[len(c.states)-1].cursor; cursor != "" {
		options.Cursor, options.Snapshot = cursor, client.Snapshot{}
	}
	c.pending = nil
	for event, err := range store.ReadFeed(ctx, options) {
		if rand.IntN(3**writeRate) == 0 && len(c.pending) < *writeRate {
			return true
		}
		c.mutex.Lock()
		if c.err = err; err == nil {
			c.err = c.applyEvent(event)
		}
		c.mutex.Unlock()
		if c.err != nil {
			return false
		}
	}
	return true
}

func (c *feedCopy) applyEvent(event client.FeedEvent) error {
	switch event.Kind {
	case client.FeedChange:
		c.pending = append(c.pending, event.Change)
		return nil
	case client.FeedCursor:
		return c.commitCursor(event)
	case client.FeedRollback:
		index := slices.IndexFunc(c.states, func(state copyState) bool { return state.snapshot == event.Snapshot })
		if index < 0 || !c.options.IncludeSingleSite {
			return fmt.Errorf("unexpected rollback to snapshot=%s", event.Snapshot)
		}
		for _, discarded := range c.states[index+1:] {
			for _, id := range discarded.changeIDs {
				delete(c.changeIDs, id)
			}
		}
		c.states, c.pending, c.rollbackCount = c.states[:index+1], nil, c.rollbackCount+1
		c.states[index].cursor = event.Cursor
		return nil
	default:
		return fmt.Errorf("unexpected event=%+v", event)
	}
}

func (c *feedCopy) commitCursor(event client.FeedEvent) error {
	state := copyState{cursor: event.Cursor, snapshot: event.Snapshot, values: maps.Clone(c.states[len(c.states)-1].values)}
	for _, change := range c.pending {
		if c.changeIDs[change.ID] || change.IsPartial {
			return fmt.Errorf("change=%+v is repeated or partial", change)
		}
		if change.Cause != client.CauseSums {
			c.changeIDs[change.ID], state.changeIDs = true, append(state.changeIDs, change.ID)
		}
		c.countsByCause[change.Cause]++
		if err := applyChange(state.values, &change); err != nil {
			return fmt.Errorf("change=%+v before snapshot=%s: %w", change, event.Snapshot, err)
		}
	}
	c.states, c.pending = append(c.states, state), nil
	return nil
}

// applyChange computes each counter from its additions, so a value of the feed exposes one that is missing or repeated.
func applyChange(values map[string]string, change *client.Change) error {
	var total int64
	for _, write := range change.Writes {
		key := string(write.Key)
		if write.Add != nil {
			counter, _ := strconv.ParseInt(values[key], 10, 64) // An absent key counts as zero.
			values[key], total = strconv.FormatInt(counter+*write.Add, 10), total+*write.Add
		}
		switch {
		case write.Delete:
			delete(values, key)
		case write.IsDelta():
		case !strings.HasPrefix(key, "account/"):
			values[key] = string(write.Value)
		case values[key] != string(write.Value):
			return fmt.Errorf("counter=%s has value=%s, expected %s", key, write.Value, values[key])
		}
	}
	if total != 0 {
		return fmt.Errorf("the additions have total=%d, expected 0", total)
	}
	return nil
}

// waitForCursor returns the state of the first cursor that is not before snapshot.
func (f *fixture) waitForCursor(c *feedCopy, snapshot client.Snapshot) copyState {
	f.T.Helper()
	expected, _ := base.ParseSnapshot(snapshot.String())
	for ; ; time.Sleep(20 * time.Millisecond) {
		c.mutex.Lock()
		states, err := slices.Clone(c.states), c.err
		c.mutex.Unlock()
		require.NoError(f.T, err, "the last cursor is of %s, expected %s", states[len(states)-1].snapshot.GetTime(), snapshot.GetTime())
		for _, state := range states {
			if actual, _ := base.ParseSnapshot(state.snapshot.String()); actual.Generation >= expected.Generation && actual.Epoch >= expected.Epoch {
				return state
			}
		}
	}
}

// verifyCopies requires that each copy reaches a new snapshot, and has exactly its keys.
func (f *fixture) verifyCopies(step string, copies ...*feedCopy) {
	f.T.Helper()
	snapshot, keyCount := f.createSnapshot(), 0
	for _, c := range copies {
		state := f.waitForCursor(c, snapshot)
		require.Equal(f.T, f.readKeys(state.snapshot, string(c.options.Prefix)), state.values, "%s: options=%+v", step, c.options)
		keyCount += len(state.values)
	}
	f.T.Logf("%s: %d copies with %d keys equal their snapshots after %s", step, len(copies), keyCount, time.Since(snapshot.GetTime()).Round(time.Millisecond))
}

func (c *feedCopy) getLastState() copyState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.states[len(c.states)-1]
}

func (c *feedCopy) getCounts() (countsByCause map[client.Cause]int, rollbackCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.countsByCause), c.rollbackCount
}

// requireSameTransactions requires that the copies have received the same transaction IDs up to a common cursor.
func (f *fixture) requireSameTransactions(copies ...*feedCopy) {
	var idsByCopy [][]string
	for len(idsByCopy) < len(copies) { // A copy with a backlog can omit the cursor.
		idsByCopy = nil
		snapshot := f.createSnapshot()
		for _, c := range copies {
			if f.waitForCursor(c, snapshot).snapshot == snapshot {
				idsByCopy = append(idsByCopy, c.listTransactionIDs(snapshot))
			}
		}
	}
	for _, ids := range idsByCopy[1:] {
		require.Equal(f.T, idsByCopy[0], ids)
	}
}

func (c *feedCopy) listTransactionIDs(until client.Snapshot) (ids []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, state := range c.states {
		if ids = append(ids, state.changeIDs...); state.snapshot == until {
			break
		}
	}
	slices.Sort(ids)
	return ids
}
