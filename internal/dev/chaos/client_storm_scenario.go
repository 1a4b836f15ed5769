package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
)

const (
	maxFleetClientCount = 5000
	// fleetGetInterval is the mean pause of a client after a successful get. A failed get is retried at once.
	fleetGetInterval = time.Second
	fleetGetTimeout  = 2 * time.Second
	// fleetConnectConcurrency paces the start of the fleet, which is not under test.
	fleetConnectConcurrency = 16
	// fleetWarmup lets most clients connect to most nodes.
	fleetWarmup = 5 * time.Second
)

// clientFleet is thousands of independent Go clients that send gets.
type clientFleet struct {
	mutex sync.Mutex
	// The statistics cover the time since resetAt. A get that was running then counts only with its remaining duration.
	resetAt      time.Time
	successCount int
	failureCount int
	lastFailure  error
	maxStall     time.Duration
}

// startFleet connects as many clients as the descriptor limit allows, up to maxFleetClientCount.
func (t *trial) startFleet() *clientFleet {
	fleet := &clientFleet{}
	fleetContext, stop := context.WithCancel(t.ctx)
	var senders sync.WaitGroup
	t.cleanups = append(t.cleanups, func() error { stop(); senders.Wait(); return nil })
	t.runStep("connect the clients", func(ctx context.Context) error {
		var limit syscall.Rlimit
		if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
			return err
		}
		// A client needs a descriptor for each node of one site, one for a state report and one for the shard map.
		clientCount := min(limit.Cur/uint64(t.result.NodeCount/2+2), maxFleetClientCount)
		t.recordFigure("client_count", float64(clientCount))
		var connects errgroup.Group
		connects.SetLimit(fleetConnectConcurrency)
		for range clientCount {
			connects.Go(func() error {
				store, err := client.Connect(ctx, client.Options{Endpoints: t.endpoints.Addresses, GetTLSConfig: t.endpoints.TLS})
				if err == nil {
					senders.Go(func() { fleet.sendGets(fleetContext, store) })
				}
				return err
			})
		}
		return connects.Wait()
	})
	t.sleepFor(fleetWarmup)
	return fleet
}

// sendGets closes store once ctx has ended.
func (f *clientFleet) sendGets(ctx context.Context, store *client.Client) {
	defer store.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(2 * fleetGetInterval)):
		}
		key, start := fmt.Append(nil, "absent/", rand.Uint64()), time.Now()
		for isServed := false; !isServed && ctx.Err() == nil; {
			attemptStart := time.Now()
			getContext, cancel := context.WithTimeout(ctx, fleetGetTimeout)
			_, err := store.Get(getContext, key)
			cancel()
			isServed = f.recordGet(start, attemptStart, err)
		}
	}
}

// recordGet takes the result of one attempt of a get whose first attempt began at start.
func (f *clientFleet) recordGet(start, attemptStart time.Time, err error) (isServed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.maxStall = max(f.maxStall, min(time.Since(start), time.Since(f.resetAt)))
	if client.GetCode(err) != client.CodeNotFound {
		if attemptStart.After(f.resetAt) {
			f.failureCount, f.lastFailure = f.failureCount+1, err
		}
		return false
	}
	f.successCount++
	return true
}

// checkFleet runs event and lets the cluster settle. Meanwhile no get may fail, or stall for more than a second.
func (t *trial) checkFleet(fleet *clientFleet, name string, event func()) {
	fleet.mutex.Lock()
	fleet.resetAt, fleet.successCount, fleet.failureCount, fleet.lastFailure, fleet.maxStall = time.Now(), 0, 0, nil, 0
	fleet.mutex.Unlock()
	event()
	t.sleepFor(fleetGetTimeout + settleTime)
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	t.checkRequirement("no get fails: "+name, fleet.successCount > 0 && fleet.failureCount == 0,
		"success_count=%d failure_count=%d last_failure=%v", fleet.successCount, fleet.failureCount, fleet.lastFailure)
	t.checkTarget(name+"_max_get_ms", 1000*fleet.maxStall.Seconds(), 1000)
}

func runClientStorm(t *trial) {
	t.startLoad()
	fleet := t.startFleet()
	t.checkFleet(fleet, "steady", func() {})
	var heal func()
	t.checkFleet(fleet, "switch", func() {
		heal = cutLink(t)
		t.waitForMode(base.ModeAsync)
	})
	t.checkFleet(fleet, "heal", func() {
		heal()
		t.waitForRecovery()
	})
	t.checkFleet(fleet, "restart", func() {
		t.holdFault(nodeFault(killProcesses).applyTo(primarySite), t.options.Duration)
		t.waitForRecovery()
	})
	// Gets must fail while there is no primary site. The wait gives every client one that it is retrying.
	stoppedAt := t.destroyPrimary()
	t.sleepFor(t.options.Duration)
	report := t.runPromotion(stoppedAt)
	t.checkFleet(fleet, "promotion", func() {})
	t.finishPromotion(report)
}
