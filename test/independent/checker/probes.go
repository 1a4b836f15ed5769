package checker

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

// maxExpiryDelay exceeds every documented delay of a removal in the scenarios, including their longest outage.
const maxExpiryDelay = 5 * time.Minute

// checkExpiries checks that no key is absent before its TTL has passed, by a clock that may run 0.1% fast, and that each is removed.
func (c *checker) checkExpiries() {
	for _, expiry := range c.Expiries {
		lifetime := record.Interval{Start: expiry.Start, End: expiry.Absence.End}
		if expiry.Absence.End != 0 && !c.isInterruptedByLoss(lifetime, expiry.Shard) && c.fails(PromiseExpiry, lifetime.GetDuration() >= expiry.TTL-expiry.TTL/1000) {
			c.addExample(PromiseExpiry, "key=%q was put at %s with ttl=%s, and absent at %s", expiry.Key, formatInterval(expiry.Interval), expiry.TTL, formatInterval(expiry.Absence))
		}
		delay := time.Duration(expiry.LastPresence.Start-expiry.End) - expiry.TTL
		c.result.Figures["longest_expiry_delay_ms"] = max(c.result.Figures["longest_expiry_delay_ms"], delay.Milliseconds())
		if c.fails(PromiseExpiry, delay <= maxExpiryDelay) {
			c.addExample(PromiseExpiry, "key=%q was put at %s with ttl=%s, and present at %s", expiry.Key, formatInterval(expiry.Interval), expiry.TTL, formatInterval(expiry.LastPresence))
		}
	}
}

// checkTokenWrites checks that a recovery token is the same in all shards, and rises exactly at a promotion or a forced recovery.
func (c *checker) checkTokenWrites() {
	recoveries := slices.Concat(c.eventsByKind[record.EventPromotion], c.eventsByKind[record.EventForcedRecovery])
	for _, write := range c.TokenWrites {
		c.checkCall("token-write", write.Call, write.GetDuration())
		mustChange := slices.ContainsFunc(recoveries, func(p *record.Event) bool { return write.Source.End < p.Start && p.End < write.Start })
		mayChange := slices.ContainsFunc(recoveries, func(p *record.Event) bool { return write.Source.Start <= p.End && p.Start <= write.End })
		var holds bool
		switch write.Code {
		case "":
			holds = write.RequiredToken != 0 && !mustChange && (mayChange || write.ReturnedToken == write.RequiredToken)
		case record.CodeTokenChanged:
			holds = mayChange && write.ReturnedToken > write.RequiredToken && (!write.IsPresent || write.Outcome == record.OutcomeUnknown)
		default:
			continue
		}
		if c.fails(PromiseRecoveryToken, holds) {
			c.addExample(PromiseRecoveryToken, "the put at %s with the token of the get at %s has %+v", formatInterval(write.Interval), formatInterval(write.Source), *write)
		}
	}
}
