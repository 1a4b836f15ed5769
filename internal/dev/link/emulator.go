package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
)

// Options describe the healthy link.
type Options struct {
	// Address is the cross-site address of every server process.
	Address   string        `json:"address"`
	RoundTrip time.Duration `json:"round_trip_ns"`
	// Megabits is the bandwidth of each direction, in Mbit/s.
	Megabits  float64 `json:"megabits"`
	LoopCount int     `json:"loop_count"`
}

// Validate checks the round trip and the bandwidth.
func (o *Options) Validate() error {
	if o.RoundTrip < 0 || o.RoundTrip > maxDelay {
		return fmt.Errorf("round trip=%s must be between 0s and %s", o.RoundTrip, maxDelay)
	}
	if o.Megabits < minMegabits {
		return fmt.Errorf("bandwidth=%v Mbit/s must be at least %v", o.Megabits, minMegabits)
	}
	return nil
}

// Status is the configuration, the faults and the traffic of the link.
type Status struct {
	Options Options `json:"options"`
	Faults  Faults  `json:"faults"`
	// FirstSecondAt is the start of the first element of each direction's Seconds.
	FirstSecondAt time.Time `json:"first_second_at"`
	// Directions is indexed by the sending site.
	Directions [base.SiteCount]DirectionCounters `json:"directions"`
}

// Emulator is safe for concurrent use, until Close.
type Emulator struct {
	options      Options
	listener     net.Listener
	echoListener net.Listener
	startedAt    time.Time
	wires        [base.SiteCount]wire
	loops        []*eventLoop
	cluster      atomic.Pointer[config.Cluster]
	link         atomic.Pointer[conditions]
	flowCount    atomic.Uint64
	ctx          context.Context
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup

	mutex     sync.Mutex // Guards the fields below and orders changes of link.
	faults    Faults
	flapTimer *time.Timer
}

// Start listens at options.Address and routes to the processes of cluster.
func Start(options Options, cluster *config.Cluster) (*Emulator, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	e := &Emulator{options: options, startedAt: time.Now()}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.SetCluster(cluster)
	e.publishConditions()
	if err := e.openResources(); err != nil {
		e.Close()
		return nil, err
	}
	e.goroutines.Go(func() { e.acceptConnections(e.listener, e.routeConnection) })
	e.goroutines.Go(func() { e.acceptConnections(e.echoListener, echoBytes) })
	return e, nil
}

func (e *Emulator) openResources() (err error) {
	if e.listener, err = net.Listen("tcp", e.options.Address); err != nil {
		return err
	}
	if e.echoListener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return err
	}
	for range max(e.options.LoopCount, 1) {
		loop, err := newEventLoop(e.startedAt, e.link.Load())
		if err != nil {
			return err
		}
		e.loops = append(e.loops, loop)
		go loop.run()
	}
	return nil
}

// GetAddress returns the address of the listener.
func (e *Emulator) GetAddress() string { return e.listener.Addr().String() }

// SetCluster replaces the routes for new connections.
func (e *Emulator) SetCluster(cluster *config.Cluster) { e.cluster.Store(cluster) }

// SetFaults replaces the faults. They are in effect when it returns.
func (e *Emulator) SetFaults(faults Faults) error {
	if err := faults.validate(e.cluster.Load(), e.options.RoundTrip); err != nil {
		return err
	}
	e.mutex.Lock()
	e.faults = faults
	e.mutex.Unlock()
	e.publishConditions()
	return nil
}

// publishConditions applies the faults as of now, and runs again at the next edge of a flap.
func (e *Emulator) publishConditions() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.flapTimer != nil {
		e.flapTimer.Stop()
	}
	if e.ctx.Err() != nil {
		return
	}
	megabits := e.options.Megabits
	if e.faults.Megabits > 0 {
		megabits = e.faults.Megabits
	}
	link := &conditions{
		roundTrip: e.options.RoundTrip, bytesPerSecond: megabits * config.BitsPerMegabit / 8, nodeDelays: e.faults.NodeDelays,
		grayStall: computeGrayStall(e.faults.GrayP99, e.options.RoundTrip), changed: make(chan struct{}),
	}
	nextEdge := never
	for _, cut := range e.faults.Cuts {
		isDown, remaining := cut.getPhase(time.Now())
		if isDown {
			link.activeCuts = append(link.activeCuts, cut)
		}
		if remaining > 0 {
			nextEdge = min(nextEdge, remaining)
		}
	}
	if nextEdge != never {
		e.flapTimer = time.AfterFunc(nextEdge, e.publishConditions)
	}
	for _, loop := range e.loops {
		loop.runCall(func() { loop.setConditions(link) })
	}
	if previous := e.link.Swap(link); previous != nil {
		close(previous.changed)
	}
}

// GetStatus includes the byte counts of the last secondCount complete seconds, at most an hour.
func (e *Emulator) GetStatus(secondCount int) Status {
	endSecond := int64(time.Since(e.startedAt) / time.Second)
	// The slots just before the oldest may already hold transmissions that end in the future.
	firstSecond := max(endSecond-int64(min(max(secondCount, 0), historySize-60)), 0)
	e.mutex.Lock()
	status := Status{Options: e.options, Faults: e.faults, FirstSecondAt: e.startedAt.Add(time.Duration(firstSecond) * time.Second)}
	e.mutex.Unlock()
	siteNames := e.cluster.Load().SiteNames
	for site := range base.SiteID(base.SiteCount) {
		direction := e.wires[site].getCounters(firstSecond, endSecond)
		direction.FromSite, direction.ToSite = siteNames[site], siteNames[site.GetOther()]
		status.Directions[site] = direction
	}
	return status
}

// Close closes every connection.
func (e *Emulator) Close() {
	e.mutex.Lock()
	e.cancel()
	e.mutex.Unlock()
	for _, listener := range []net.Listener{e.listener, e.echoListener} {
		if listener != nil {
			_ = listener.Close()
		}
	}
	e.goroutines.Wait()
	for _, loop := range e.loops {
		loop.runCall(loop.stop)
	}
}

// acceptConnections closes each connection when handle returns or the Emulator closes.
func (e *Emulator) acceptConnections(listener net.Listener, handle func(net.Conn)) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		e.goroutines.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(e.ctx, func() { _ = conn.Close() })()
			handle(conn)
		})
	}
}
