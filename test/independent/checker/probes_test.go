package checker

import (
	"testing"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

// addExpiry takes seconds. The TTL is 10 s.
func (f *fixture) addExpiry(start, lastPresence, absence int64) {
	f.Expiries = append(f.Expiries, &record.Expiry{
		Interval: makeCall(start, start+1).Interval, TTL: 10 * time.Second,
		LastPresence: makeCall(lastPresence, lastPresence+1).Interval, Absence: makeCall(absence, absence+1).Interval,
	})
}

// addTokenWrite requires token 1, from a get at second 2.
func (f *fixture) addTokenWrite(start int64, code string, returnedToken uint64) *record.TokenWrite {
	write := &record.TokenWrite{Call: makeCall(start, start+1), Source: makeCall(2, 3).Interval, RequiredToken: 1, ReturnedToken: returnedToken}
	if write.Code = code; code != "" {
		write.Outcome = record.OutcomeNotApplied
	}
	f.TokenWrites = append(f.TokenWrites, write)
	return write
}

func TestCorrectProbesPass(t *testing.T) {
	runCorrectRecords(t, map[string]func(*fixture){
		"a removal on time": func(f *fixture) { f.addExpiry(0, 8, 10) },
		"a key that the promotion drops": func(f *fixture) {
			f.addExpiry(50, 0, 58)
			f.Expiries[0].TTL, f.Expiries[0].Absence.End = time.Minute, 62e9
		},
		"a current token":                   func(f *fixture) { f.addTokenWrite(5, "", 1) },
		"a token from before the promotion": func(f *fixture) { f.addTokenWrite(65, record.CodeTokenChanged, 2) },
	})
}

func TestWrongProbesFail(t *testing.T) {
	runWrongRecords(t, []wrongRecord{
		{PromiseExpiry, "an early removal", func(f *fixture) { f.addExpiry(0, 2, 8) }},
		{PromiseExpiry, "a key that stays", func(f *fixture) { f.addExpiry(0, 400, 402) }},
		{PromiseRecoveryToken, "an accepted outdated token", func(f *fixture) { f.addTokenWrite(65, "", 2) }},
		{PromiseRecoveryToken, "a rejected current token", func(f *fixture) { f.addTokenWrite(5, record.CodeTokenChanged, 2) }},
		{PromiseRecoveryToken, "another token in another shard", func(f *fixture) { f.addTokenWrite(5, "", 2) }},
		{PromiseRecoveryToken, "a rejection without a later token", func(f *fixture) { f.addTokenWrite(65, record.CodeTokenChanged, 1) }},
		{PromiseRecoveryToken, "a rejected put that is present", func(f *fixture) { f.addTokenWrite(65, record.CodeTokenChanged, 2).IsPresent = true }},
	})
}
