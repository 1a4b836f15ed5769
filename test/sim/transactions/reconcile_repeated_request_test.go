package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// listRetryInBothExports lists a put of 300 in account 1, the transaction with retriedWrites, and lastWrite. The second promotion drops
// the resolution of that put and a client's retry, and with resolvesAll the other resolutions. The client then retries again.
func (d *disaster) listRetryInBothExports(retriedWrites []command.Write, lastWrite command.Write, resolvesAll bool) {
	retried := d.listConflicts([]command.Write{d.makePut(1, 300)}, retriedWrites, []command.Write{lastWrite})[1:2]
	d.dropInSecondPromotion(func() {
		d.resolveFirstItems(1)
		d.requireRetries(retried, false)
		if resolvesAll {
			d.resolveAllItems()
		}
		d.RunFor(time.Second)
	}, func() { d.requireRetries(retried, false) })
}

func TestRetryInBothExportsPrecedesLaterPut(t *testing.T) {
	t.Parallel()
	for name, makeWrite := range map[string]func(d *disaster) command.Write{
		"put":      func(d *disaster) command.Write { return d.makePut(1, 400) },
		"delete":   func(d *disaster) command.Write { return command.Write{Key: d.getAccount(1), Delete: true} },
		"addition": func(d *disaster) command.Write { return d.makeAddition(1, 7) },
	} {
		for suffix, resolvesAll := range map[string]bool{"first": false, "all": true} {
			t.Run(name+"/"+suffix, func(t *testing.T) {
				runForEachReapplication(t, func(d *disaster, applyFirstExport func()) {
					d.listRetryInBothExports([]command.Write{makeWrite(d)}, d.makePut(1, 500), resolvesAll)
					applyFirstExport()
					d.resolveAllItems()
					d.requireBalances(100, 500)
				})
			})
		}
	}
}

func TestMultiTagRetryInBothExportsPrecedesLaterPut(t *testing.T) {
	runForEachReapplication(t, func(d *disaster, applyFirstExport func()) {
		d.listRetryInBothExports([]command.Write{d.makePut(1, 400), d.makePut(0, 600)}, d.makePut(1, 500), true)
		applyFirstExport()
		d.resolveAllItems()
		d.requireBalances(600, 500)
	})
}

// No later put conceals a missing or a repeated addition.
func TestRetryInBothExportsAddsOnce(t *testing.T) {
	runForEachReapplication(t, func(d *disaster, applyFirstExport func()) {
		d.listRetryInBothExports([]command.Write{d.makeAddition(1, 7)}, d.makeAddition(1, 20), false)
		applyFirstExport()
		d.resolveAllItems()
		d.requireBalances(100, 327)
	})
}

// The retry is resolved directly after the repair of the same transfer, and before the later put.
func TestKnownIssueRepairedTransferStaysPossiblyApplied(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.listRetryInBothExports([]command.Write{d.makeAddition(0, -7), d.makeAddition(1, 7)}, d.makePut(1, 500), true)
		outcomes := d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
		if items := d.listOpenItems(); len(items) > 0 {
			d.requireBalances(93, 307)
			require.Equal(t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, d.resolveItems(command.ReapplyDiscard, items[0]))
			d.resolveFirstItems(1)
		}
		d.requireBalances(93, 500)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotContains(t, outcomes, reconcile.OutcomePossiblyApplied) })
	})
}

// The addition is resolved before the earlier put, which then erases its retry. The conflict of the second export does not repair that.
func TestKnownIssueResolutionBeforeEarlierPutLosesRetry(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		retried := d.listConflicts([]command.Write{d.makePut(1, 300)}, []command.Write{d.makeAddition(1, 7)})[1:]
		d.dropInSecondPromotion(func() {
			d.resolveFirstItems(1)
			d.requireRetries(retried, false)
			d.RunFor(time.Second)
		}, func() { d.requireRetries(retried, false) })
		d.applyExports()
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeAlreadyApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()[1]))
		outcomes := d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
		require.Len(t, outcomes, 2)
		require.Empty(t, d.listOpenItems())
		if outcomes[1] == reconcile.OutcomeAlreadyApplied {
			d.requireBalances(100, 300)
		} else {
			d.requireBalances(100, 307)
		}
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, reconcile.OutcomeApplied, outcomes[1]) })
	})
}

// A discard does not record its request for the second export, which then repairs the retry after the later put.
func TestKnownIssueRetryOfDiscardedConflictErasesLaterPut(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.listRetryInBothExports([]command.Write{d.makePut(1, 400)}, d.makePut(1, 500), false)
		d.applyExports()
		d.resolveFirstItems(1)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, d.resolveItems(command.ReapplyDiscard, d.listOpenItems()[0]))
		d.resolveFirstItems(1)
		d.requireBalances(100, 500)
		outcomes := d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
		require.Len(t, outcomes, 1)
		if outcomes[0] == reconcile.OutcomeApplied {
			d.requireBalances(100, 400)
		} else {
			d.requireBalances(100, 500)
		}
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, reconcile.OutcomeApplied, outcomes[0]) })
	})
}
