package transactions

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/test/sim"
)

// runOpenLoop calls startWaiter in each millisecond of duration. Beside that it puts and gets other keys of shard, which must
// all succeed at once. It returns the waiters by the code of their response.
func (f *fixture) runOpenLoop(duration time.Duration, shard base.ShardID, startWaiter func(index int) *call) map[command.Code][]*call {
	var waiters, unrelated []*call
	for index := range int(duration / time.Millisecond) {
		if waiters = append(waiters, startWaiter(index)); index%20 == 0 {
			get := command.Request{Shard: shard, Query: command.Query{Kind: command.QueryGet, Key: f.GetKey(shard, 1)}}
			unrelated = append(unrelated, f.startWrite(command.Write{Key: f.GetKey(shard, 0)}), f.startCall(get))
		}
		f.RunFor(time.Millisecond)
	}
	for _, request := range unrelated {
		require.Equal(f.t, command.CodeOK, f.waitForResponse(request).Code)
		require.Less(f.t, request.endedAt-request.startedAt, 100*time.Millisecond)
	}
	waitersByCode := map[command.Code][]*call{}
	for _, waiter := range waiters {
		code := f.waitForResponse(waiter).Code
		if waitersByCode[code] = append(waitersByCode[code], waiter); code == command.CodeOverloaded {
			require.Equal(f.t, f.FindLeader(waiter.request.Shard).Spec.ID, waiter.response.Leader, "a client would throttle other requests")
		}
	}
	return waitersByCode
}

// The transactions exceed the capacity of their exclusive key, which is in the home or in another node's shard.
func TestOverloadedKeyShedsOnlyItsOwnExcess(t *testing.T) {
	for name, isInHome := range map[string]bool{"home": true, "other": false} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, func(f *fixture) {
				exclusive := command.Write{Key: f.GetKey(f.other, 2)}
				if isInHome {
					exclusive.Key = f.GetKey(f.home, 2)
				}
				waitersByCode := f.runOpenLoop(8*time.Second, f.home, func(int) *call {
					return f.startWrite(exclusive, f.makeAddition(f.home, 1), f.makeAddition(f.other, 1))
				})
				require.Len(t, waitersByCode, 2)
				require.NotEmpty(t, waitersByCode[command.CodeOverloaded])
				appliedCount := int64(len(waitersByCode[command.CodeOK]))
				require.Greater(t, appliedCount, int64(1000))
				f.requireBalances(initialBalance+appliedCount, initialBalance+appliedCount)
			})
		})
	}
}

func TestWaitersForUndecidedKeyShedNoOtherRequests(t *testing.T) {
	for name, startWaiter := range map[string]func(f *fixture) *call{
		"gets": func(f *fixture) *call { return f.startGet(f.other) },
		"puts": func(f *fixture) *call { return f.startWrite(f.makePut(f.other, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, func(f *fixture) {
				resolves := f.dropSteps(f.other, transaction.StepResolve)
				f.requireApplied(f.startTransfer(f.home, f.other, 30))
				f.Schedule(5*time.Second, resolves.release)
				require.Len(t, f.runOpenLoop(6*time.Second, f.other, func(int) *call { return startWaiter(f) })[command.CodeOK], 6000)
			})
		})
	}
}

// The entry of the first addition has met the lock. So have those of the others that are not refused.
func TestWaitingWritesOfOneKeyAreBounded(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		resolves := f.dropSteps(f.other, transaction.StepResolve)
		f.requireApplied(f.startTransfer(f.home, f.other, 0))
		f.Schedule(9*time.Second, resolves.release)
		waitersByCode := f.runOpenLoop(9*time.Second, f.other, func(int) *call { return f.startWrite(f.makeAddition(f.other, 1)) })
		require.InDelta(t, 8192, len(waitersByCode[command.CodeOK]), 10)
		require.Equal(t, 9000, len(waitersByCode[command.CodeOK])+len(waitersByCode[command.CodeOverloaded]))
		f.requireBalances(initialBalance, initialBalance+int64(len(waitersByCode[command.CodeOK])))
	})
}

// An intent lasts longer than the first timeout of a waiter. The key is never without one.
func TestExclusiveRequestsOvertakeAdditionsOnSlowLink(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		put := f.makePut(f.other, streamBalance)
		put.Expiry.TTL = 1000
		f.requireApplied(f.startWrite(put))
		f.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if frame.From.Spec.Site != frame.To.Spec.Site {
				return 50 * time.Millisecond
			}
			return 0
		}
		runTransfers := func(duration time.Duration) {
			for range duration / (10 * time.Millisecond) {
				f.startTransfer(f.home, f.other, 0)
				f.RunFor(10 * time.Millisecond)
			}
		}
		runTransfers(4 * time.Second)
		page, err := f.FindLeader(f.other).GetNode().GetStore().Query(f.other, &command.Query{Kind: command.QueryGet, Key: put.Key})
		require.NoError(t, err)
		require.Equal(t, "0", string(page.Items[0].Value), "the counter has not expired")

		exclusive := f.startWrite(f.makeAddition(f.other, 1))
		runTransfers(2 * time.Second)
		require.NotNil(t, exclusive.response)
		f.requireApplied(exclusive)
		f.Network.GetExtraDelay = nil
	})
}

// Each waiter also needs a free key, which other transactions use far below its capacity.
func TestWaitersForUndecidedKeyFillNoQueueOfTheirOtherKeys(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		resolves := f.dropItems(func(i *item) bool {
			return i.message != nil && i.message.Step.Kind == transaction.StepResolve && i.message.Step.Attempt.Home == f.third
		})
		f.requireApplied(f.startTransfer(f.third, f.other, 1))
		free := command.Write{Key: f.GetKey(f.other, 2)}
		for range 40 {
			for range 10 {
				f.startWrite(command.Write{Key: f.GetKey(f.other, 3)}, f.makeAddition(f.home, 0), f.makePut(f.other, 1), free)
			}
			f.RunFor(50 * time.Millisecond)
			f.requireApplied(f.startWrite(f.makeAddition(f.home, 0), free))
		}
		resolves.release()
		f.RunFor(10 * time.Second)
	})
}

// startBoundedAddition adds up to 300 to an account of other with the bounds 0 and 1,000, or subtracts it.
func (f *fixture) startBoundedAddition(random *rand.Rand) *call {
	addition := f.makeAddition(f.other, random.Int64N(601)-300)
	addition.Add.Max = 1000
	return f.startWrite(f.makeAddition(f.home, 0), addition)
}

func TestAccountNearItsBoundsShedsOnlyItsOwnExcess(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 1))
		var calls []*call
		waitersByCode := f.runOpenLoop(5*time.Second, f.home, func(int) *call {
			calls = append(calls, f.startBoundedAddition(random), f.startBoundedAddition(random), f.startBoundedAddition(random))
			return f.startBoundedAddition(random)
		})
		require.NotEmpty(t, waitersByCode[command.CodeOverloaded])
		require.Greater(t, len(waitersByCode[command.CodeOK]), 1000)
		for _, started := range calls {
			require.Contains(t, []command.Code{command.CodeOK, command.CodeOverloaded}, f.waitForResponse(started).Code)
		}
	})
}

// runLinkDrop calls startCalls in each millisecond, around a link drop of 2.8 s. All calls must have a result.
func (f *fixture) runLinkDrop(startCalls func(index int) []*call) {
	f.Schedule(200*time.Millisecond, func() { f.Schedule(2800*time.Millisecond, f.Network.CutLink()) })
	var calls []*call
	for index := range 4000 {
		calls = append(calls, startCalls(index)...)
		f.RunFor(time.Millisecond)
	}
	for _, started := range calls {
		require.Equal(f.t, command.CodeOK, f.waitForResponse(started).Code, "startedAt=%v", started.startedAt)
	}
}

func TestLinkDropFailsNoRequestOfHotKey(t *testing.T) {
	for name, startCall := range map[string]func(f *fixture) *call{
		"gets":      func(f *fixture) *call { return f.startGet(f.other) },
		"additions": func(f *fixture) *call { return f.startWrite(f.makeAddition(f.other, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, func(f *fixture) {
				f.runLinkDrop(func(index int) (calls []*call) {
					if index%2 == 0 {
						calls = append(calls, f.startTransfer(f.home, f.other, 0))
					}
					for range 7 {
						calls = append(calls, startCall(f))
					}
					return calls
				})
			})
		})
	}
}

// If each turn proposed all waiters again, the backlog would lower the capacity of the account.
func TestBacklogOfAccountNearItsBoundsIsProposedFewTimes(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		random, sentSize := rand.New(rand.NewPCG(1, 1)), 0
		f.Network.Filter = func(frame *sim.Frame) bool {
			sentSize += len(frame.Data)
			return true
		}
		f.runLinkDrop(func(index int) []*call {
			if index%2 == 0 {
				return nil
			}
			return []*call{f.startBoundedAddition(random)}
		})
		require.Less(t, sentSize/2000, 10_000, "the bytes that the cluster has sent for each call")
	})
}
