package kv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// prepareCredit applies the prepare of one client's command, from a remote home with recoveryNumber.
func (f *stepFixture) prepareCredit(recoveryNumber uint32) transaction.StepResult {
	step := f.makePrepare(remoteHome, &command.Command{Writes: []command.Write{makeCredit("a", 5)}})
	step.Attempt.Term, step.Prepare.Fingerprint = base.MakeRecoveryTerm(recoveryNumber)+1, testFingerprint
	return f.applyStep(step)
}

func TestReceiptRejectsPartOnlyAfterRecoveryOfHome(t *testing.T) {
	f := newStepFixture(t)
	for range 2 { // The request ID may have expired at the home.
		require.True(t, f.applyStep(makeCommit(f.prepareCredit(1))).IsWritten)
	}
	f.installImage()
	require.Equal(t, command.StatusPartlyApplied, f.prepareCredit(2).Result.Status)
	require.Equal(t, "10", f.readText("a"))
}

func TestReceiptExpiresWithRequestIDs(t *testing.T) {
	f := newStepFixture(t)
	f.applyStep(makeCommit(f.prepareCredit(0)))
	for step := range 2 * stepsPerWindow {
		if f.time += computeStep(f.store.windowSeconds); step <= stepsPerWindow {
			require.Equal(t, command.StatusPartlyApplied, f.prepareCredit(1).Result.Status)
		}
		f.writeKey("", "b", "1")
	}
	require.NotContains(t, strings.Join(listKeys(t, f.store.engine), ""), string(new(shardRecord).appendTransactionKey(nil, nil)))
	require.Equal(t, transaction.StatusPrepared, f.prepareCredit(1).Status)
}

func TestRevertedPartIsPreparedAgain(t *testing.T) {
	f := newStepFixture(t)
	f.applyStep(makeCommit(f.prepareCredit(0)))
	f.epoch++
	revert := command.RequestRecord{Rewind: &command.Rewind{End: f.epoch, IsFinished: true}}
	require.Equal(t, command.StatusApplied, f.applyData(command.AppendRestoration(nil, []command.RequestRecord{revert})).Status)
	require.Equal(t, transaction.StatusPrepared, f.prepareCredit(1).Status)
}

func TestRestoredResultIsImported(t *testing.T) {
	f := newStepFixture(t)
	f.applyStep(makeCommit(f.prepareRequest("executed", makeCredit("a", 1))))
	restored := command.RequestRecord{
		RequestID: []byte("restored"), Fingerprint: testFingerprint, Result: command.Result{Status: command.StatusApplied, Version: 1}, IsImported: true,
	}
	f.applyData(command.AppendRestoration(nil, []command.RequestRecord{restored}))
	for requestID, isImported := range map[string]bool{"executed": false, "restored": true} {
		result := f.prepareRequest(requestID, makeCredit("a", 1)).Result
		require.True(t, result.Replayed)
		require.Equal(t, isImported, result.IsImported)
	}
}
