package sim

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/puvela/twinkv/internal/arbiter"
	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// ArbiterAddress is the value of Settings.ArbiterAddress that makes a cluster use its ArbiterHost.
const ArbiterAddress = "arbiter:7420"

// ArbiterDelay is the default of ArbiterHost.MaxDelay.
const ArbiterDelay = 20 * time.Millisecond

// ArbiterHost is the arbiter's machine, which no partition of the Network affects.
type ArbiterHost struct {
	Disk *disk.Memory
	// MaxDelay bounds the time that a request or a reply travels.
	MaxDelay time.Duration
	// LossRate is the share of requests, and of replies, that are lost.
	LossRate float64

	cluster   *Cluster
	random    *rand.Rand
	watermark *watermark.Record
	machine   *arbiter.Arbiter // nil while the process is down
}

func newArbiterHost(c *Cluster) *ArbiterHost {
	h := &ArbiterHost{
		MaxDelay: ArbiterDelay,
		cluster:  c, random: rand.New(rand.NewPCG(c.Options.Seed, 2<<32)), watermark: &watermark.Record{},
	}
	h.WipeDisk()
	h.Start()
	return h
}

// Start opens Disk, unless the process is running.
func (h *ArbiterHost) Start() {
	if h.machine != nil {
		return
	}
	var err error
	h.machine, err = arbiter.Open(h.Disk, h.watermark, h.random.Uint64(), slog.New(slog.DiscardHandler))
	if err != nil {
		h.cluster.Failf("open the arbiter: %v", err)
	}
}

// Kill ends the process.
func (h *ArbiterHost) Kill() { h.machine = nil }

// CutPower ends the process, and erases the host's memory.
func (h *ArbiterHost) CutPower() {
	h.machine, h.watermark = nil, &watermark.Record{}
	h.Disk.Crash()
}

// WipeDisk ends the process, and gives it an empty disk.
func (h *ArbiterHost) WipeDisk() { h.RestoreDisk(disk.NewMemory(h.random)) }

// RestoreDisk ends the process, and gives it backup without a reboot.
func (h *ArbiterHost) RestoreDisk(backup *disk.Memory) { h.machine, h.Disk = nil, backup }

// sendRequest calls done exactly once. A request can take effect after its timeout.
func (h *ArbiterHost) sendRequest(address string, request *arbiterpb.Request, done func(*arbiterpb.State, error)) {
	c, isDone := h.cluster, false
	finish := func(state *arbiterpb.State, err error) {
		if !isDone {
			isDone = true
			done(state, err)
		}
	}
	transmit := func(deliver func()) {
		if !c.DrawChance(h.LossRate) {
			c.Schedule(c.DrawDuration(0, h.MaxDelay), deliver)
		}
	}
	c.Schedule(timing.ArbiterCallTimeout, func() { finish(nil, ErrNoReply) })
	transmit(func() {
		if h.machine != nil && address == ArbiterAddress {
			state, err := h.machine.ExecuteRequest(request)
			transmit(func() { finish(state, err) })
		}
	})
}

// CallArbiter is the leader.ArbiterCaller of a controller.
func (p *Process) CallArbiter(address string, request *arbiterpb.Request, done func(*arbiterpb.State, error)) {
	caller := p.Run
	p.Cluster.Arbiter.sendRequest(address, request, func(state *arbiterpb.State, err error) {
		if p.Run == caller {
			p.Call(func() { done(state, err) })
		}
	})
}

// awaitReply is failover.Coordinator.CallArbiter.
func (h *ArbiterHost) awaitReply(address string, request *arbiterpb.Request) (state *arbiterpb.State, err error) {
	h.sendRequest(address, request, func(reply *arbiterpb.State, cause error) { state, err = reply, cause })
	h.cluster.RunUntil(timing.ArbiterCallTimeout, func() bool { return state != nil || err != nil })
	return state, err
}
