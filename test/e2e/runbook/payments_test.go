package runbook

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

const (
	bankCount     = 200
	currencyCount = 8
	openingCents  = 2000
	senderCount   = 16
)

// payment moves cents between the positions of two banks. No position may fall below zero.
type payment struct {
	id                     string
	currency, payer, payee int
	cents                  int64
	tags                   tagScheme
	// isAcknowledged and isAsync describe any attempt, and isRejected the last one.
	isAcknowledged, isAsync, isRejected bool
}

// tagScheme returns the tag of the keys of a bank in a currency.
type tagScheme func(currency, bank int) int

func (s tagScheme) makePositionKey(currency, bank int) string {
	return fmt.Sprintf("{%d}/position/%d/%d", s(currency, bank), currency, bank)
}

func (p *payment) makeReceiptKey() string {
	return fmt.Sprintf("{%d}/receipt/%s", p.tags(p.currency, p.payee), p.id)
}

// makeTransaction counts each execution in the receipt, so only the request ID keeps a retry from being booked twice.
func (p *payment) makeTransaction() *client.Transaction {
	return &client.Transaction{RequestID: []byte(p.id), Writes: []client.Write{
		{Key: []byte(p.tags.makePositionKey(p.currency, p.payer)), Add: &client.Addition{Amount: -p.cents, Min: new(int64(0))}},
		{Key: []byte(p.tags.makePositionKey(p.currency, p.payee)), Add: &client.Addition{Amount: p.cents}},
		{Key: []byte(p.makeReceiptKey()), Add: &client.Addition{Amount: 1}},
	}}
}

// clearingService sends payments between unevenly busy banks, and repeats each until it has a result.
type clearingService struct {
	*e2e.Fixture
	store    *client.Client
	tags     tagScheme
	mutex    sync.Mutex
	payments map[string]*payment
	// attemptMutex is held for reading by each attempt, which uses attemptContext.
	attemptMutex   sync.RWMutex
	attemptContext context.Context
	cancelAttempts context.CancelFunc
}

// pauseAttempts cancels the running attempts, whose senders repeat them after resume.
func (s *clearingService) pauseAttempts() (resume func()) {
	s.cancelAttempts()
	s.attemptMutex.Lock()
	s.attemptContext, s.cancelAttempts = context.WithCancel(s.Context)
	resume = sync.OnceFunc(s.attemptMutex.Unlock)
	s.T.Cleanup(resume)
	return resume
}

func (s *clearingService) submitPayment(p *payment) {
	for s.Context.Err() == nil {
		s.attemptMutex.RLock()
		result, err := s.store.Commit(s.attemptContext, p.makeTransaction())
		s.attemptMutex.RUnlock()
		if isRejected := client.GetCode(err) == client.CodeOutOfBounds; err == nil || isRejected {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			p.isAcknowledged, p.isRejected, p.isAsync = p.isAcknowledged || !isRejected, isRejected, p.isAsync || result.StateID == 2
			s.payments[p.id] = p
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// startTraffic returns a function that waits for the result of each started payment.
func (s *clearingService) startTraffic() (stop func()) {
	ctx, cancel := context.WithCancel(s.Context)
	var senders sync.WaitGroup
	for sender := range uint64(senderCount) {
		senders.Go(func() {
			random := rand.New(rand.NewPCG(sender, 0))
			banks := rand.NewZipf(random, 1.1, 2, bankCount-1)
			for serial := 0; ctx.Err() == nil; serial++ {
				s.submitPayment(&payment{
					id: fmt.Sprint(sender, "-", serial), currency: random.IntN(currencyCount), payer: int(banks.Uint64()), payee: int(banks.Uint64()), cents: 1 + random.Int64N(300),
					tags: s.tags,
				})
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); senders.Wait() }
	s.T.Cleanup(stop)
	return stop
}

func (s *clearingService) listPayments(isSelected func(*payment) bool) []*payment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(s.payments)), func(p *payment) bool { return !isSelected(p) })
}

func (s *clearingService) waitForPayments(count int) {
	expectedCount := len(s.listPayments(func(*payment) bool { return true })) + count
	require.Eventually(s.T, func() bool { return len(s.listPayments(func(*payment) bool { return true })) >= expectedCount }, time.Minute, 50*time.Millisecond)
}

func (s *clearingService) fundBanks(cents int64) {
	const additionCount = 100
	transaction := &client.Transaction{}
	for index := range currencyCount * bankCount {
		key := s.tags.makePositionKey(index/bankCount, index%bankCount)
		if transaction.Writes = append(transaction.Writes, client.Write{Key: []byte(key), Add: &client.Addition{Amount: cents}}); len(transaction.Writes) == additionCount {
			_, err := s.store.Commit(s.Context, transaction)
			require.NoError(s.T, err)
			transaction = &client.Transaction{}
		}
	}
}

// auditBooks verifies that each position is fundedCents plus the booked payments, and returns the acknowledged ones that are absent.
func (s *clearingService) auditBooks(fundedCents int64) (missingIDs []string) {
	actual, expected := map[string]int64{}, map[string]int64{}
	for item, err := range s.store.ScanAll(s.Context, nil) {
		require.NoError(s.T, err)
		actual[string(item.Key)], err = strconv.ParseInt(string(item.Value), 10, 64)
		require.NoError(s.T, err)
		require.GreaterOrEqual(s.T, actual[string(item.Key)], int64(0), "key=%s", item.Key)
	}
	for index := range currencyCount * bankCount {
		expected[s.tags.makePositionKey(index/bankCount, index%bankCount)] = fundedCents
	}
	for _, p := range s.payments {
		if actual[p.makeReceiptKey()] != 0 && p.isAcknowledged {
			expected[p.makeReceiptKey()] = 1
			expected[p.tags.makePositionKey(p.currency, p.payer)] -= p.cents
			expected[p.tags.makePositionKey(p.currency, p.payee)] += p.cents
		} else if p.isAcknowledged {
			missingIDs = append(missingIDs, p.id)
		}
	}
	require.Equal(s.T, expected, actual)
	return missingIDs
}

// readKeys returns the keys that the store has.
func (s *clearingService) readKeys() map[string]bool {
	keys := map[string]bool{}
	for item, err := range s.store.ScanAll(s.Context, nil) {
		require.NoError(s.T, err)
		keys[string(item.Key)] = true
	}
	return keys
}

// countDroppedPayments counts the payments that the old site has booked and whose receipt retainedKeys lacks. answered are those
// that it has acknowledged. Only the exports at paths show which of the unanswered ones it has booked.
func (s *clearingService) countDroppedPayments(answered []*payment, retainedKeys map[string]bool, paths []string) int {
	receipts := map[string]bool{}
	for _, p := range answered {
		receipts[p.makeReceiptKey()] = true
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(s.T, err)
		for text := range bytes.Lines(data) {
			var line struct {
				Key  string
				Part struct {
					WriteStep int `json:"write_step"`
				}
			}
			require.NoError(s.T, json.Unmarshal(text, &line))
			if strings.Contains(line.Key, "/receipt/") && line.Part.WriteStep != command.UndoneStep {
				receipts[line.Key] = true
			}
		}
	}
	require.LessOrEqual(s.T, len(receipts), len(answered)+senderCount)
	maps.DeleteFunc(receipts, func(key string, _ bool) bool { return retainedKeys[key] })
	return len(receipts)
}

type listedConflict struct {
	ID, Kind, State string
	RequestID       string `json:"request_id"`
	Writes          []struct{ Current *struct{ Value string } }
}

func (s *clearingService) listConflicts(arguments ...string) []listedConflict {
	return e2e.RunJSON[struct{ Conflicts []listedConflict }](s.Fixture, append([]string{"dr", "conflicts", "list"}, arguments...)...).Conflicts
}

// Writes resume at once after the promotion, and continue while the dropped payments return.
func TestDroppedPaymentsReturnBesideLiveTraffic(t *testing.T) {
	t.Parallel()
	runPaymentDrill(t, func(currency, _ int) int { return currency })
}

// Each bank has its own tag, so a payment spans two shards.
func TestDroppedTransfersReturnBesideLiveTraffic(t *testing.T) {
	t.Parallel()
	runPaymentDrill(t, func(_, bank int) int { return bank })
}

func runPaymentDrill(t *testing.T, tags tagScheme) {
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 32, ControllersPerSite: 1, Settings: topology.Settings{RecoverAfter: time.Second}})
	s := &clearingService{Fixture: f, store: f.ConnectClient(), tags: tags, payments: map[string]*payment{}}
	s.attemptContext, s.cancelAttempts = context.WithCancel(s.Context)
	s.fundBanks(openingCents)
	stopTraffic := s.startTraffic()
	s.waitForPayments(500)
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	s.waitForPayments(5000)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, east))
	resumeAttempts := s.pauseAttempts()
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	report := &twinkvv1.PromotionReport{}
	require.NoError(t, protojson.Unmarshal([]byte(f.RunCommand("dr", "promote", "-o", "json",
		"--export-directory", t.TempDir())), report))
	answered, retainedKeys := s.listPayments(func(p *payment) bool { return p.isAcknowledged }), s.readKeys()
	resumeAttempts()
	dropped := s.listPayments(func(p *payment) bool { return p.isAsync })
	for _, p := range dropped[:100] { // As if their responses had been lost.
		s.submitPayment(p)
	}
	s.waitForPayments(3000)

	path := filepath.Join(t.TempDir(), "dropped.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(f.RunCommand("dr", "reconcile", filepath.Join(f.Cluster.GetDirectory(), "data"))), 0o600))
	apply := []string{"dr", "reconcile", "apply", path}
	if removed := report.Removal.GetExportPath(); removed != "" {
		apply = append(apply, removed)
	}
	applied := f.TryCommand(append(apply, "-o", "json")...)
	require.Equal(t, 5, applied.ExitCode, applied.Stderr)
	stopTraffic()
	missingIDs, conflicts := s.auditBooks(openingCents), s.listConflicts()
	t.Logf("dropped=%d, missing=%d, conflicts=%d", len(dropped), len(missingIDs), len(conflicts))
	require.Less(t, len(missingIDs), len(dropped)/2)

	idsByKind := map[string][]string{}
	for _, conflict := range conflicts {
		p := s.payments[conflict.RequestID]
		require.Equal(t, map[bool]string{false: "out_of_bounds", true: "retried"}[p.isRejected], conflict.Kind, "%+v", p)
		require.NotNil(t, conflict.Writes[0].Current)
		idsByKind[conflict.Kind] = append(idsByKind[conflict.Kind], conflict.ID)
		missingIDs = slices.DeleteFunc(missingIDs, func(id string) bool { return id == p.id })
	}
	require.Empty(t, missingIDs, "these payments are neither booked nor listed")
	var summary struct{ Conflicts []listedConflict }
	require.NoError(t, json.Unmarshal([]byte(applied.Stdout), &summary))
	require.Len(t, summary.Conflicts, len(conflicts))
	require.EqualValues(t, len(conflicts), f.WaitForMissingWrites("in-conflict").OpenConflictCount)
	droppedCount := s.countDroppedPayments(answered, retainedKeys, apply[3:])
	s.resolveConflicts(idsByKind["out_of_bounds"][1:], append(idsByKind["retried"], idsByKind["out_of_bounds"][0]), droppedCount)
	require.Regexp(t, `Conflicts: +0`, f.RunCommand(apply...))
}

// resolveConflicts funds the banks, and verifies the books, the status and the report after the resolution.
func (s *clearingService) resolveConflicts(appliedIDs, discardedIDs []string, droppedPaymentCount int) {
	const fundingCents = 1_000_000
	resolve := []string{"dr", "conflicts", "resolve", "--reason", "agreed with the bank"}
	s.RequireRefusal(2, "no such conflict", append(resolve, "--apply", appliedIDs[0], "1-0-1")...)
	s.RequireRefusal(2, "exactly one of", append(resolve, appliedIDs[0])...)
	s.fundBanks(fundingCents)
	s.RunCommand(slices.Concat(resolve, []string{"--discard"}, discardedIDs)...)
	s.RequireRefusal(5, "has failed for 1 of 1", append(resolve, "--apply", discardedIDs[0])...)
	for range 2 {
		s.RunCommand(slices.Concat(resolve, []string{"--apply"}, appliedIDs)...)
	}
	require.LessOrEqual(s.T, len(s.auditBooks(openingCents+fundingCents)), len(discardedIDs))
	require.Empty(s.T, s.listConflicts())
	require.Len(s.T, s.listConflicts("--all"), len(appliedIDs)+len(discardedIDs))
	require.Zero(s.T, s.WaitForMissingWrites("resolved").OpenConflictCount)
	require.Equal(s.T, 2*4, strings.Count(s.RunCommand("history"), "agreed with the bank"))

	report := &twinkvv1.PromotionReport{}
	require.NoError(s.T, protojson.Unmarshal([]byte(s.RunCommand("dr", "report", "-o", "json")), report))
	missing := report.MissingWrites[0]
	require.Equal(s.T, []uint64{3 * uint64(len(discardedIDs)), 0}, []uint64{missing.Writes.Discarded, missing.Writes.Open})
	droppedCount := missing.Writes.Restored + missing.Writes.Discarded
	require.EqualValues(s.T, 3*droppedPaymentCount, droppedCount)
	if s.tags(0, 0) == s.tags(0, 1) {
		require.Equal(s.T, missing.GetExportedWriteCount(), droppedCount)
	}
	require.LessOrEqual(s.T, droppedCount, missing.GetExportedWriteCount()) // The promoted site finishes some exported transfers by itself.
	require.IsNonDecreasing(s.T, []int64{
		missing.FirstDroppedAt.Seconds, missing.LastDroppedAt.Seconds, report.Fence.ConfirmedAt.Seconds, report.PlannedAt.Seconds, report.FirstWriteAt.Seconds,
	})
}
