package chaos

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/net/rpc"
)

const (
	statusInterval = 100 * time.Millisecond
	statusTimeout  = 2 * time.Second
)

// monitor polls the status for the whole trial, as an operator's dashboard would.
type monitor struct {
	trial   *trial
	cancel  context.CancelFunc
	polling sync.WaitGroup

	mutex sync.Mutex // Guards the fields below.
	// status is the latest one from a controller, and requestedAt is when it was requested.
	status      *twinkvv1.Status
	requestedAt time.Time
	// propagationByStateID holds state_propagation_ms.
	propagationByStateID map[uint64]float64
	regressions          []string
}

func startMonitor(t *trial) *monitor {
	m := &monitor{trial: t, propagationByStateID: map[uint64]float64{}}
	var ctx context.Context
	ctx, m.cancel = context.WithCancel(t.ctx)
	m.polling.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(statusInterval) {
			requestedAt := time.Now()
			requestCtx, cancel := context.WithTimeout(ctx, statusTimeout)
			status, _, err := rpc.FetchStatus(requestCtx, t.endpoints)
			cancel()
			if err == nil && !status.Stale {
				m.observeStatus(status, requestedAt)
			}
		}
	})
	return m
}

func (m *monitor) stopPolling() {
	m.cancel()
	m.polling.Wait()
}

func (m *monitor) observeStatus(status *twinkvv1.Status, requestedAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if previous := m.status.GetStateId(); status.StateId < previous {
		m.regressions = append(m.regressions, fmt.Sprintf("%s reported state_id=%d after %d", status.Source, status.StateId, previous))
	} else if status.StateId > previous && len(status.History) > 0 {
		m.trial.logEvent("status shows state %d (%s): %s", status.StateId, status.Mode, status.History[len(status.History)-1].Cause)
	}
	// Status shows sync-recover until sync is confirmed, by then with the figure of sync.
	if status.StatePropagationMs > 0 {
		m.propagationByStateID[status.StateId] = max(m.propagationByStateID[status.StateId], status.StatePropagationMs)
	}
	m.status, m.requestedAt = status, requestedAt
}

// getStatus returns the latest status from a controller. Its getters accept nil.
func (m *monitor) getStatus() *twinkvv1.Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.status
}

func (m *monitor) getPropagation() map[uint64]float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.propagationByStateID)
}

// waitForStatus considers only statuses that are requested after the call.
func (m *monitor) waitForStatus(ctx context.Context, accept func(*twinkvv1.Status) bool) error {
	for start := time.Now(); ; time.Sleep(statusInterval / 10) {
		m.mutex.Lock()
		status, requestedAt := m.status, m.requestedAt
		m.mutex.Unlock()
		if requestedAt.After(start) && accept(status) {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%w; the status of %s ago has %s degraded_reasons=%q",
				ctx.Err(), time.Since(requestedAt).Round(time.Second), devcluster.DescribeStatus(status), status.GetDegradedReasons())
		}
	}
}

// checkObservations judges the whole trial.
func (m *monitor) checkObservations() {
	t := m.trial
	m.stopPolling()
	t.checkRequirement("I5: the state ID never decreases", len(m.regressions) == 0, "%s", strings.Join(m.regressions, "; "))
	t.checkRequirement("P6: only an operator promotes", t.isPromoted == (m.status.GetGeneration() > 1), "generation=%d", m.status.GetGeneration())
	exited := slices.DeleteFunc(t.listProcesses(), func(process devcluster.Process) bool {
		return process.State != devcluster.StateStopped || t.stoppedNames[process.Name]
	})
	crashCount := t.countLogLines("panic: ") + t.countLogLines("fatal error: ")
	t.checkRequirement("no process crashes", len(exited)+crashCount == 0, "exited=%q, panics in logs=%d", listNames(exited), crashCount)
}
