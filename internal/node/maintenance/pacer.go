package maintenance

import (
	"math"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// Rate is a cost per second. A unit of cost is a byte that is read or written.
type Rate float64

const (
	// ProcessorRate is about what one processor does. It converts a duration of work to a cost.
	ProcessorRate Rate = 256 << 20
	// BurstDuration of an unused rate accumulates, which compensates for late timers.
	BurstDuration = 12 * time.Millisecond

	// The required rate is minDebtFactor times the rate of the log plus baseRate, and doubles debtDoublingCount times on
	// the way to engine.MaxDebt. Work that needs more than it gets thus finds its pace after a small rise of its debt.
	baseRate          Rate = 2 << 20
	minDebtFactor          = 0.5
	debtDoublingCount      = 6
	// Below rampDebt only that fraction of the log's rate counts. Work that has just become due then yields to late writes.
	rampDebt = engine.MaxDebt / 4
	// BacklogDebt requires twice the rate of the log, so a backlog of entries shrinks as fast as it grew.
	BacklogDebt = 2 * engine.MaxDebt / debtDoublingCount
)

// Rates are the limits of one kind of work. Loaded and Idle must be positive.
type Rates struct {
	// Min is the lowest required rate.
	Min Rate
	// Loaded is the optional rate while the node logs writes and those are punctual. Idle applies without writes.
	Loaded, Idle Rate
	// Spare is the optional rate however late writes are, as far as the node has measured spare capacity for it.
	Spare Rate
}

// MakeFixedRates returns the limits of work that has rate whatever the node's load.
func MakeFixedRates(rate Rate) Rates { return Rates{Min: rate, Loaded: rate, Idle: rate} }

// ComputeWorkCost returns the cost of work that has occupied a processor for duration.
func ComputeWorkCost(duration time.Duration) int {
	return int(duration.Seconds() * float64(ProcessorRate))
}

// Pacer decides when one kind of work takes its next step. Its owner may change the exported fields at any time.
type Pacer struct {
	Rates Rates
	// Debt is how far the work is behind. With zero, only Rates.Min is required.
	Debt engine.Debt

	scheduler *Scheduler
	required  bucket
	optional  *bucket
}

// GetStartAt returns the earliest start of the next step. It may be earlier after the next Scheduler.RunTick.
func (p *Pacer) GetStartAt() env.Instant {
	if p.Debt >= engine.MaxDebt {
		return 0
	}
	return min(p.required.getPaidAt(p.getRequiredRate()), p.optional.getPaidAt(p.GetOptionalRate()))
}

// ChargeCost counts a step at now.
func (p *Pacer) ChargeCost(now env.Instant, cost int) {
	if p.Rates.Spare > 0 {
		p.scheduler.spare.usedAt = now
	}
	p.required.addCost(now, p.getRequiredRate(), cost)
	p.optional.addCost(now, p.GetOptionalRate(), cost)
}

// QueueCost is ChargeCost for work whose steps overlap, or start before GetStartAt. Their pauses add up.
func (p *Pacer) QueueCost(now env.Instant, cost int) { p.ChargeCost(max(now, p.GetStartAt()), cost) }

// RefundCost returns the part of a charged cost that its step did not use.
func (p *Pacer) RefundCost(cost int) {
	p.required.unpaidCost -= float64(cost)
	p.optional.unpaidCost -= float64(cost)
}

// ChangeFixedRate replaces rates from MakeFixedRates. The earlier rate has covered the cost so far, so a higher rate
// shortens the pause for it and a lower one does not prolong that.
func (p *Pacer) ChangeFixedRate(now env.Instant, rate Rate) {
	paidAt := p.GetStartAt()
	if paidAt > now && rate > p.Rates.Min {
		paidAt = now.Add(time.Duration(float64(paidAt.Sub(now)) * float64(p.Rates.Min/rate)))
	}
	p.Rates, p.required, *p.optional = MakeFixedRates(rate), bucket{chargedAt: paidAt}, bucket{chargedAt: paidAt}
}

// ComputeCost returns the cost that the work may have in duration.
func (p *Pacer) ComputeCost(duration time.Duration) int {
	return int(float64(max(p.getRequiredRate(), p.GetOptionalRate())) * duration.Seconds())
}

// LimitToTolerableRate returns rate, or less while the writes of a loaded node approach twice their usual latency.
func (p *Pacer) LimitToTolerableRate(rate Rate) Rate {
	if !p.scheduler.IsLoaded() {
		return rate
	}
	return rate * Rate(p.scheduler.latency.tolerable.getShare())
}

func (p *Pacer) getRequiredRate() Rate {
	if p.Debt == 0 {
		return p.Rates.Min
	}
	factor := minDebtFactor * math.Exp2(debtDoublingCount*float64(min(p.Debt/engine.MaxDebt, 1)))
	logRate := p.scheduler.logRate * Rate(min(p.Debt/rampDebt, 1))
	return max(p.Rates.Min, Rate(factor)*(logRate+baseRate))
}

// GetOptionalRate returns the rate that the node can spare for the work.
func (p *Pacer) GetOptionalRate() Rate {
	if !p.scheduler.IsLoaded() {
		return p.Rates.Idle
	}
	return max(p.Rates.Loaded*Rate(p.scheduler.latency.punctual.getShare()), min(p.Rates.Spare, p.scheduler.spare.getRate()))
}

// bucket is a token bucket whose rate may change between a charge and its payment.
type bucket struct {
	// unpaidCost is as of chargedAt. A negative value is a credit.
	unpaidCost float64
	chargedAt  env.Instant
}

func (b *bucket) getPaidAt(rate Rate) env.Instant {
	if rate == 0 {
		return env.Never
	}
	return b.chargedAt.Add(time.Duration(b.unpaidCost / float64(rate) * float64(time.Second)))
}

// addCost drops any earlier cost that is still unpaid, because the pacer's other bucket has paid it.
func (b *bucket) addCost(now env.Instant, rate Rate, cost int) {
	credit := float64(rate)*now.Sub(b.chargedAt).Seconds() - b.unpaidCost
	b.unpaidCost, b.chargedAt = float64(cost)-min(max(credit, 0), float64(rate)*BurstDuration.Seconds()), now
}
