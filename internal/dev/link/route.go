package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/net/dial"
)

// routeTimeout bounds the wait for a preface and for the end of a cut. It exceeds the dialers' own timeout.
const routeTimeout = 10 * time.Second

// probePreface, with no node IDs, selects the echo server in the second site.
var probePreface = dial.Preface{}

// routeConnection hands conn and a connection to its target to an event loop. On any failure the
// dialer sees its connection close, as it would if the target refused it.
func (e *Emulator) routeConnection(conn net.Conn) {
	ctx, cancel := context.WithTimeout(e.ctx, routeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	preface, err := dial.ReadPreface(conn)
	if err != nil {
		return
	}
	from, to, address := e.findRoute(preface)
	if address == "" || !e.waitUntilConnected(ctx, from, to) || hasHungUp(conn) {
		return
	}
	target, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer target.Close()
	id := e.flowCount.Add(2)
	forward := &flow{id: id, from: from, to: to, lane: preface.Lane, wire: &e.wires[from.siteIndex]}
	backward := &flow{id: id + 1, from: to, to: from, lane: preface.Lane, wire: &e.wires[to.siteIndex], reverse: forward}
	forward.reverse = backward
	if forward.source, err = duplicateDescriptor(conn); err != nil {
		return
	}
	if backward.source, err = duplicateDescriptor(target); err != nil {
		_ = unix.Close(forward.source)
		return
	}
	loop := e.loops[id/2%uint64(len(e.loops))]
	loop.runCall(func() { loop.addConnection(forward, preface.Encode()) })
}

// findRoute returns an empty address unless preface names two processes in different sites.
func (e *Emulator) findRoute(preface dial.Preface) (from, to endpoint, address string) {
	cluster := e.cluster.Load()
	makeEndpoint := func(name string, site base.SiteID) endpoint {
		return endpoint{name: name, siteName: cluster.SiteNames[site], siteIndex: int(site)}
	}
	if preface == probePreface {
		return makeEndpoint("", 0), makeEndpoint("", 1), e.echoListener.Addr().String()
	}
	source, target := findNodeByID(cluster, preface.From), findNodeByID(cluster, preface.To)
	if source == nil || target == nil || source.Site == target.Site {
		return endpoint{}, endpoint{}, ""
	}
	address = target.Addresses.Peer
	if preface.Lane == dial.LaneStream {
		address = target.Addresses.Stream
	}
	return makeEndpoint(source.Name, source.Site), makeEndpoint(target.Name, target.Site), address
}

func findNodeByID(cluster *config.Cluster, id base.NodeID) *config.Node {
	index := slices.IndexFunc(cluster.Nodes, func(node config.Node) bool { return node.ID == id })
	if index < 0 {
		return nil
	}
	return &cluster.Nodes[index]
}

// waitUntilConnected waits until neither direction is cut, because a TCP handshake needs both.
func (e *Emulator) waitUntilConnected(ctx context.Context, from, to endpoint) bool {
	for {
		link := e.link.Load()
		if !link.isCut(from, to) && !link.isCut(to, from) {
			return true
		}
		select {
		case <-link.changed:
		case <-ctx.Done():
			return false
		}
	}
}

// hasHungUp reports whether the dialer has closed conn. The attempts that were abandoned during a cut must
// not reach their targets afterwards: forwarding them delays the live ones until those are abandoned too.
func hasHungUp(conn net.Conn) bool {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return true
	}
	request := []unix.PollFd{{Events: unix.POLLRDHUP}}
	err = raw.Control(func(fd uintptr) {
		request[0].Fd = int32(fd)
		_, _ = unix.Poll(request, 0) // A failure leaves Revents zero.
	})
	return err != nil || request[0].Revents != 0
}

// duplicateDescriptor returns a non-blocking descriptor that the Go runtime does not poll.
func duplicateDescriptor(conn net.Conn) (fd int, err error) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(controlErr, err)
}

func echoBytes(conn net.Conn) {
	// The wrappers keep io.Copy from using splice, whose extra system calls would add to the measurement.
	_, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn})
}

// MeasureRoundTrip returns the median of up to sampleCount round trips through the emulator at address.
// It takes fewer samples if they would need more than a second.
func MeasureRoundTrip(ctx context.Context, address string, sampleCount int) (time.Duration, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return 0, fmt.Errorf("measure round trip: %w", err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	message := probePreface.Encode()
	var samples []time.Duration
	for startedAt := time.Now(); len(samples) < 2 || len(samples) <= sampleCount && time.Since(startedAt) < time.Second; {
		sentAt := time.Now()
		_, err := conn.Write(message)
		if err == nil {
			_, err = io.ReadFull(conn, message)
		}
		if err != nil {
			return 0, fmt.Errorf("measure round trip: %w", errors.Join(ctx.Err(), err))
		}
		samples = append(samples, time.Since(sentAt))
	}
	samples = samples[1:] // The first includes the connection setup.
	slices.Sort(samples)
	return samples[len(samples)/2], nil
}
