package recovery

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
)

// delayedCallCount is the number of rejected transactions of each account whose first call arrives after a recovery.
const delayedCallCount = 3

// tokenModel is what the clients of one cluster know about its recovery token.
type tokenModel struct {
	recoveryToken recoverytoken.Token
	// firstTokens has the token of each transaction's first call.
	firstTokens map[*transaction]recoverytoken.Token
}

// makeCondition returns the claim of a new call of t.
func (m *tokenModel) makeCondition(t *transaction) recoverytoken.Claim {
	if m.firstTokens[t] == 0 {
		m.firstTokens[t] = m.recoveryToken
	}
	return recoverytoken.Claim{Token: m.recoveryToken, IsCondition: m.recoveryToken != 0}
}

// deliverDelayedCalls must follow a recovery. It delivers first calls that a load balancer has held since before it: those of
// the last rejected transactions, and sometimes that of any other one. None may be executed.
func (s *scenario) deliverDelayedCalls() {
	if s.areWritesHeld || *scriptName != "" {
		return
	}
	for _, a := range s.accounts {
		delayed := slices.DeleteFunc(slices.Clone(a.transactions), func(t *transaction) bool {
			return len(t.executions) == 0 || slices.ContainsFunc(t.executions, (*execution).isApplied)
		})
		delayed = delayed[max(0, len(delayed)-delayedCallCount):]
		if len(a.transactions) > 0 && s.DrawChance(0.1) {
			delayed = append(delayed, s.drawEarlierTransaction(a))
		}
		for _, t := range delayed {
			if s.firstTokens[t] != 0 {
				s.deliverDelayedCall(a, t)
			}
		}
	}
}

func (s *scenario) deliverDelayedCall(a *account, t *transaction) {
	c := &call{transaction: t, request: command.Request{Command: command.AppendCommand(nil, &t.Command)}}
	c.request.Claim = recoverytoken.Claim{Token: s.firstTokens[t], IsCondition: true}
	c.handleResponse = func(response *command.Response) {
		result := response.Result
		if !result.Replayed && result.Status != command.StatusRecoveryTokenChanged && result.Status != command.StatusPartlyReverted {
			s.Failf("I10: a call with token=%d from before a recovery was executed with token=%d and %s: %s",
				c.request.Claim.Token, response.RecoveryToken, describeResult(result), t)
		}
		s.checkResult(a, c, response)
	}
	s.startCall(a, c)
	s.waitForCalls()
}

// checkTokenRejection verifies a response with command.StatusRecoveryTokenChanged.
func (s *scenario) checkTokenRejection(a *account, c *call, response *command.Response) {
	if claim := c.request.Claim; !claim.IsCondition || claim.Token >= response.RecoveryToken {
		s.Failf("claim=%+v was rejected with token=%d: %s", claim, response.RecoveryToken, c.transaction)
	}
	if s.mustReplay(a, c.transaction) {
		s.Failf("an outdated token hid the result of a known request ID: %s", c.transaction)
	}
	s.counts["delayed call with an outdated token"]++
}
