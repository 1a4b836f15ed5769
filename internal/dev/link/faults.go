package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/config"
)

// maxDelay bounds every configured delay.
const maxDelay = time.Minute

// Faults are the deviations from the configured link. The zero value is a healthy link.
type Faults struct {
	Cuts []Cut `json:"cuts"`
	// GrayP99 is the 99th percentile of the round trip. The median stays unchanged.
	GrayP99 time.Duration `json:"gray_p99_ns"`
	// Megabits, if positive, replaces the configured bandwidth.
	Megabits float64 `json:"megabits"`
	// NodeDelays adds to the cross-site round trip of the named processes.
	NodeDelays map[string]time.Duration `json:"node_delays_ns"`
}

// Cut silently discards traffic. The zero value cuts the whole link until it is healed.
type Cut struct {
	// FromSite limits the cut to what that site sends.
	FromSite string `json:"from_site"`
	// Nodes limits the cut to connections of the named processes.
	Nodes []string `json:"nodes"`
	// Period, if positive, makes the link flap: from StartedAt, it is down for Down of every Period.
	Period    time.Duration `json:"period_ns"`
	Down      time.Duration `json:"down_ns"`
	StartedAt time.Time     `json:"started_at"`
}

// validate checks the faults against the processes of cluster and the configured round trip.
func (f *Faults) validate(cluster *config.Cluster, roundTrip time.Duration) error {
	var errs []error
	checkName := func(name string) {
		if cluster.FindNode(name) == nil {
			errs = append(errs, fmt.Errorf("node=%q is not a storage node or controller of the cluster", name))
		}
	}
	for _, cut := range f.Cuts {
		if _, found := cluster.FindSite(cut.FromSite); !found && cut.FromSite != "" {
			errs = append(errs, fmt.Errorf("site=%q: expected %q or %q", cut.FromSite, cluster.SiteNames[0], cluster.SiteNames[1]))
		}
		if (cut.Period != 0 || cut.Down != 0) && (cut.Down <= 0 || cut.Down >= cut.Period) {
			errs = append(errs, fmt.Errorf("down=%s must be positive and less than period=%s", cut.Down, cut.Period))
		}
		for _, name := range cut.Nodes {
			checkName(name)
		}
	}
	for name, delay := range f.NodeDelays {
		checkName(name)
		if delay < 0 || delay > maxDelay {
			errs = append(errs, fmt.Errorf("delay=%s must be between 0s and %s", delay, maxDelay))
		}
	}
	if f.GrayP99 != 0 && (f.GrayP99 <= roundTrip || f.GrayP99 > maxDelay) {
		errs = append(errs, fmt.Errorf("p99=%s must be above the round trip of %s and at most %s", f.GrayP99, roundTrip, maxDelay))
	}
	if f.Megabits != 0 && f.Megabits < minMegabits {
		errs = append(errs, fmt.Errorf("bandwidth=%v Mbit/s must be at least %v", f.Megabits, minMegabits))
	}
	return errors.Join(errs...)
}

// getPhase reports whether the cut is in effect at now, and how long that remains so; zero means forever.
func (c *Cut) getPhase(now time.Time) (isDown bool, remaining time.Duration) {
	if c.Period == 0 {
		return true, 0
	}
	offset := max(now.Sub(c.StartedAt), 0) % c.Period
	if offset < c.Down {
		return true, c.Down - offset
	}
	return false, c.Period - offset
}

// endpoint is one end of an emulated connection.
type endpoint struct {
	name      string
	siteName  string
	siteIndex int
}

// conditions is an immutable description of the link, valid until changed is closed.
type conditions struct {
	roundTrip      time.Duration
	bytesPerSecond float64
	activeCuts     []Cut
	nodeDelays     map[string]time.Duration
	// grayStall is the duration of one stall of a gray link, or zero.
	grayStall time.Duration
	changed   chan struct{}
}

func (c *conditions) isCut(from, to endpoint) bool {
	return slices.ContainsFunc(c.activeCuts, func(cut Cut) bool {
		return (cut.FromSite == "" || cut.FromSite == from.siteName) &&
			(len(cut.Nodes) == 0 || slices.Contains(cut.Nodes, from.name) || slices.Contains(cut.Nodes, to.name))
	})
}

func (c *conditions) getDelay(from, to endpoint) time.Duration {
	return (c.roundTrip + c.nodeDelays[from.name] + c.nodeDelays[to.name]) / 2
}

// A gray link stalls each direction of each connection in one of grayStallOdds time slots, and
// delivers what arrived at the end of the slot, as TCP does after a loss. The delay distribution is
// thus independent of the message rate.
const grayStallOdds = 10

// computeGrayStall returns the slot length s with which 1% of round trips exceed p99. With
// x = p99 - roundTrip, 18% of round trips meet one stall, uniform up to s, and 1% meet two. Solving
// 0.18(1 - x/s) + 0.01(1 - x²/2s²) = 0.01 gives s = 1.027x.
func computeGrayStall(p99, roundTrip time.Duration) time.Duration {
	return max(p99-roundTrip, 0) * 1027 / 1000
}

// computeGrayDelay returns the extra delay of data that flowID sends at now.
func computeGrayDelay(flowID uint64, now, stall time.Duration) time.Duration {
	if stall == 0 {
		return 0
	}
	now += time.Duration(hashPair(flowID, 0) % uint64(stall))
	if hashPair(flowID, uint64(now/stall)+1)%grayStallOdds != 0 {
		return 0
	}
	return stall - now%stall
}

func hashPair(first, second uint64) uint64 {
	var data [16]byte
	binary.LittleEndian.PutUint64(data[:], first)
	binary.LittleEndian.PutUint64(data[8:], second)
	return xxhash.Sum64(data[:])
}
