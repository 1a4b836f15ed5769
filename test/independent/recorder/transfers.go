package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/puvela/twinkv/test/bank"
	"github.com/puvela/twinkv/test/independent/record"
)

const (
	// LedgerClientCommand is the subcommand of the running executable that calls RunLedgerClient.
	LedgerClientCommand = "ledger-client"
	ledgerProcessCount  = 3
	// ledgerPrefix precedes the prefix of the run in each key of a ledger.
	ledgerPrefix = "ledgers/"
	// maxClientLifetime bounds the random time after which a client process gets SIGKILL.
	maxClientLifetime = 15 * time.Second
	exportInterval    = 3 * time.Second
	// recentLedgerCount is the number of ledgers whose keys in an export are recorded.
	recentLedgerCount = 3 * ledgerProcessCount
)

// Transfers runs transactions across tags in client processes, which it kills at random times. A fault driver divides the run into
// rounds. The methods of a nil Transfers do nothing.
type Transfers struct {
	rate int
	// isAttached is closed once client is set.
	isAttached chan struct{}
	// client sends the retries and reads of this process. Its mutex also guards ledgers.
	client *ledgerClient

	roundCount int
	prefix     string
	ledgers    *record.Ledgers
	stopRound  context.CancelFunc
	processes  sync.WaitGroup
	// allPrefixes has the prefix of each ledger of all rounds.
	allPrefixes []string
	// roundPrefix is prefix, for other goroutines than the driver's.
	roundPrefix atomic.Value
}

// NewTransfers returns nil if rate, in requests per second, is zero.
func NewTransfers(rate int) *Transfers {
	if rate == 0 {
		return nil
	}
	return &Transfers{rate: rate, isAttached: make(chan struct{})}
}

func (t *Transfers) attachRecorder(r *recorder) {
	if t != nil {
		t.client = &ledgerClient{recorder: r, keyPrefix: ledgerPrefix + r.prefix, emitEvent: t.recordEvent}
		close(t.isAttached)
	}
}

func (t *Transfers) recordEvent(event *record.LedgerEvent) {
	if t.client.writer.AppendLine(record.Line{Ledger: event}); event.Call != nil {
		t.client.raiseHighestStateID(event.Call.StateID)
	}
}

// StartRound starts the client processes, with new ledgers. FinishRound must follow.
func (t *Transfers) StartRound(ctx context.Context) {
	if t == nil {
		return
	}
	t.ledgers = &record.Ledgers{}
	ctx, t.stopRound = context.WithCancel(ctx)
	select {
	case <-ctx.Done():
		return
	case <-t.isAttached:
	}
	t.roundCount++
	t.prefix = fmt.Sprint(t.client.keyPrefix, t.roundCount, "/")
	t.roundPrefix.Store(t.prefix)
	for slot := range ledgerProcessCount {
		t.processes.Go(func() {
			for serial := 0; ctx.Err() == nil; serial++ {
				histories := t.runProcess(ctx, fmt.Sprintf("%s%d.%d/", t.prefix, slot, serial))
				t.processes.Go(func() { t.retryUnanswered(histories) })
				sleepFor(ctx, 100*time.Millisecond) // A process exits at once if no node has a current status.
			}
		})
	}
	t.processes.Go(func() {
		for sleepFor(ctx, exportInterval) {
			t.recordExport(ctx)
		}
	})
}

func (t *Transfers) getRoundPrefix() (prefix string) {
	if t != nil {
		prefix, _ = t.roundPrefix.Load().(string)
	}
	return prefix
}

// limitLifetime returns a context that ends after lifetime, or when the restriction to a site changes.
func (r *recorder) limitLifetime(ctx context.Context, site string, lifetime time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, lifetime)
	go func() {
		for r.options.Restrictions.getSite() == site && sleepFor(ctx, 10*time.Millisecond) {
			continue
		}
		cancel()
	}()
	return ctx, cancel
}

func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// runProcess records one client process until it is killed, and returns its ledgers.
func (t *Transfers) runProcess(ctx context.Context, prefix string) (histories []*record.LedgerHistory) {
	options := t.client.options
	site := options.Restrictions.getSite()
	ctx, kill := t.client.limitLifetime(ctx, site, time.Second+rand.N(maxClientLifetime))
	defer kill()
	command := exec.CommandContext(ctx, "/proc/self/exe", LedgerClientCommand, options.ConfigPath, prefix, "--binary", options.BinaryPath,
		"--site", site, "--rate", strconv.Itoa(max(1, t.rate/ledgerProcessCount)))
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	output, err := command.StdoutPipe()
	if err != nil || command.Start() != nil {
		return nil // The checker requires acknowledged transactions.
	}
	for decoder := json.NewDecoder(output); ; {
		event := &record.LedgerEvent{}
		if decoder.Decode(event) != nil { // The kill can cut the last line, whose request was not sent.
			break
		}
		t.client.mutex.Lock()
		t.recordEvent(event)
		if history := t.ledgers.AddEvent(event); event.Accounts != nil {
			histories, t.allPrefixes = append(histories, history), append(t.allPrefixes, history.Prefix)
		}
		t.client.mutex.Unlock()
	}
	_ = command.Wait() // It was killed, or could not connect.
	return histories
}

// retryUnanswered repeats half of the transactions that a killed client has left without an answer.
func (t *Transfers) retryUnanswered(histories []*record.LedgerHistory) {
	var calls sync.WaitGroup
	t.client.mutex.Lock()
	for _, history := range histories {
		for _, transaction := range history.ListRetryable(getLedgerTime()) {
			isAnswered := slices.ContainsFunc(history.Calls, func(call *bank.Call) bool { return call.Transaction == transaction && call.IsAnswered() })
			if !isAnswered && rand.IntN(2) == 0 {
				calls.Go(func() { t.client.sendCall(history, transaction, "") })
			}
		}
	}
	t.client.mutex.Unlock()
	calls.Wait()
}

// recordStates adds the keys of state to the last count ledgers.
func (t *Transfers) recordStates(state *record.LedgerState, count int) {
	groups := record.SplitValues(state.Values)
	t.client.mutex.Lock()
	defer t.client.mutex.Unlock()
	for _, history := range t.ledgers.Histories[max(0, len(t.ledgers.Histories)-count):] {
		t.recordEvent(&record.LedgerEvent{Prefix: history.Prefix, State: &record.LedgerState{Interval: state.Interval, Source: state.Source, Values: groups[history.Prefix]}})
	}
}

// recordExport records nothing if "twinkv export" fails, as it may during a fault.
func (t *Transfers) recordExport(ctx context.Context) {
	options := t.client.options
	if options.Restrictions.getSite() != "" {
		return
	}
	state := &record.LedgerState{Source: record.LedgerSourceExport, Interval: record.Interval{Start: record.GetTime()}, Values: bank.Values{}}
	output, err := exec.CommandContext(ctx, options.BinaryPath, "export", "--config", options.ConfigPath, "--unordered", t.prefix).Output()
	state.End = record.GetTime()
	for decoder := json.NewDecoder(bytes.NewReader(output)); err == nil; {
		var line struct{ Key, Value string }
		if err = decoder.Decode(&line); err == nil {
			state.Values[line.Key] = line.Value
		}
	}
	if errors.Is(err, io.EOF) {
		t.recordStates(state, recentLedgerCount)
	}
}

// repeatUntilSuccess returns the last error of attempt after readBackTimeout.
func repeatUntilSuccess(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(readBackTimeout); ; {
		if err := attempt(); err == nil || time.Now().After(deadline) || !sleepFor(ctx, retryInterval) {
			return err
		}
	}
}

// RecordPromotion reads all ledgers of the round, and retries their split transactions.
// It must follow each promotion, and precede its "dr reconcile apply".
func (t *Transfers) RecordPromotion(ctx context.Context) error {
	if t == nil {
		return nil
	}
	return repeatUntilSuccess(ctx, func() error {
		state, err := t.client.scanNewSnapshot(ctx, t.prefix)
		if err != nil {
			return fmt.Errorf("read prefix=%s after the promotion: %w", t.prefix, err)
		}
		state.Source = record.LedgerSourcePromotion
		t.recordStates(state, math.MaxInt)
		t.retrySplit(state.Values)
		return nil
	})
}

// retrySplit repeats each transaction of which values has only a part.
func (t *Transfers) retrySplit(values bank.Values) {
	groups := record.SplitValues(values)
	var calls sync.WaitGroup
	t.client.mutex.Lock()
	for _, history := range t.ledgers.Histories {
		for _, transaction := range history.ListBroken(groups[history.Prefix]) {
			calls.Go(func() { t.client.sendCall(history, transaction, "") })
		}
	}
	t.client.mutex.Unlock()
	calls.Wait()
}

// FinishRound kills the clients, and scans each account. A scan waits for the locks of its keys, so this fails if one remains.
func (t *Transfers) FinishRound(ctx context.Context) error {
	if t == nil {
		return nil
	}
	t.stopRound()
	t.processes.Wait()
	var scans sync.WaitGroup
	failures := make([]error, len(t.ledgers.Histories))
	for index, history := range t.ledgers.Histories {
		scans.Go(func() {
			for _, account := range history.Accounts {
				if failures[index] = repeatUntilSuccess(ctx, func() error { return t.scanAccount(history, account) }); failures[index] != nil {
					return
				}
			}
		})
	}
	scans.Wait()
	return errors.Join(failures...)
}

func (t *Transfers) scanAccount(history *record.LedgerHistory, account string) error {
	if call := t.client.sendCall(history, nil, account); call.Outcome != bank.OutcomeOK {
		return fmt.Errorf("the scan of prefix=%s has outcome=%q in a healthy cluster", account, call.Outcome)
	}
	return nil
}

// readBack records the keys of all rounds.
func (t *Transfers) readBack() error {
	if t == nil {
		return nil
	}
	var values bank.Values
	ctx, start := context.Background(), getLedgerTime()
	if err := repeatUntilSuccess(ctx, func() (err error) {
		values, err = scanValues(ctx, t.client.goClients[0], t.client.keyPrefix)
		return err
	}); err != nil {
		return fmt.Errorf("read back prefix=%q: %w", t.client.keyPrefix, err)
	}
	groups, end := record.SplitValues(values), getLedgerTime()
	for _, prefix := range t.allPrefixes {
		t.recordEvent(&record.LedgerEvent{Prefix: prefix, Call: &bank.Call{Start: start, Answer: bank.Answer{End: end, Outcome: bank.OutcomeOK, Values: groups[prefix]}}})
	}
	return nil
}
