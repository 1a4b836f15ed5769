// Package dial opens connections to server processes: the TCP connect, the preface and the TLS handshake. The public
// client uses it, so it builds on every operating system.
package dial

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/resolve"
)

const (
	// connectInterval is the time between connection attempts that get no answer. The kernel would
	// wait 1 s, then 2 s, to repeat a lost SYN.
	connectInterval = 100 * time.Millisecond
	connectTimeout  = time.Second
	// fallbackDelay is how long one IP address of a host may be silent before the next is tried too.
	fallbackDelay = 300 * time.Millisecond
	// backoffInterval replaces connectInterval in ConnectWithBackoff after backoffAfter, which outlasts a flap of a link.
	backoffInterval = time.Second
	backoffAfter    = 5 * time.Second
	// HandshakeTimeout bounds the preface, the TLS handshake and the verdicts.
	HandshakeTimeout = 5 * time.Second
	// FirstHandshakeTimeout applies to a peer dial until one has timed out. It keeps a handshake that
	// loses packets from waiting for TCP's backoff.
	FirstHandshakeTimeout = time.Second
)

// SelectAddress returns crossSite if it is set and self is a server of the other site.
func SelectAddress(self, target *topology.Node, direct, crossSite string) string {
	if self != nil && self.Site != target.Site && crossSite != "" {
		return crossSite
	}
	return direct
}

// Connect makes one attempt at each IP address of the host of address, and returns the first connection or else the first error.
// An attempt starts when the previous one has failed, or has had no answer for fallbackDelay.
func Connect(ctx context.Context, address string) (net.Conn, error) {
	resolved, err := resolve.Default.Resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	return connectAny(ctx, resolved)
}

func connectAny(ctx context.Context, addresses []string) (net.Conn, error) {
	if len(addresses) == 1 {
		return (&net.Dialer{}).DialContext(ctx, "tcp", addresses[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasFailed, otherResult := make(chan struct{}), make(chan attempt, 1)
	go func() {
		select {
		case <-hasFailed:
		case <-ctx.Done():
		case <-time.After(fallbackDelay):
		}
		conn, err := connectAny(ctx, addresses[1:])
		if err == nil {
			cancel()
		}
		otherResult <- attempt{conn, err}
	}()
	conn, err := connectAny(ctx, addresses[:1])
	if err == nil {
		cancel()
	}
	close(hasFailed)
	other := <-otherResult
	switch {
	case other.err != nil:
		return conn, err
	case err == nil:
		_ = conn.Close()
	}
	return other.conn, nil
}

type attempt struct {
	conn net.Conn
	err  error
}

// ConnectTCP starts a connection attempt every connectInterval until one succeeds, one fails with an
// error other than its timeout, or ctx ends.
func ConnectTCP(ctx context.Context, address string) (*net.TCPConn, error) {
	return connectRepeatedly(ctx, address, nil, func(time.Duration) time.Duration { return connectInterval })
}

// ConnectWithBackoff is ConnectTCP for an address that may stay silent for days. Its attempts become rare, until a value on
// reset shows that the network may have recovered.
func ConnectWithBackoff(ctx context.Context, address string, reset <-chan struct{}) (*net.TCPConn, error) {
	return connectRepeatedly(ctx, address, reset, getBackoffInterval)
}

// getBackoffInterval returns the time to the next attempt. Its jitter spreads the attempts of dials that began together, so
// that one of them soon finds a link that has returned.
func getBackoffInterval(silence time.Duration) time.Duration {
	interval := backoffInterval
	if silence < backoffAfter {
		interval = connectInterval
	}
	return interval/2 + rand.N(interval)
}

func connectRepeatedly(
	ctx context.Context, address string, reset <-chan struct{}, getInterval func(silence time.Duration) time.Duration,
) (*net.TCPConn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan attempt)
	for silentSince := time.Now(); ; {
		go func() {
			attemptContext, cancelAttempt := context.WithTimeout(ctx, connectTimeout)
			defer cancelAttempt()
			conn, err := Connect(attemptContext, address)
			if netError, isNetError := errors.AsType[net.Error](err); err != nil && (attemptContext.Err() != nil || isNetError && netError.Timeout()) {
				return
			}
			select {
			case results <- attempt{conn, err}:
			case <-ctx.Done():
				if err == nil {
					_ = conn.Close()
				}
			}
		}()
		select {
		case result := <-results:
			if result.err != nil {
				return nil, result.err
			}
			return result.conn.(*net.TCPConn), nil
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial " + address, Net: "tcp", Err: ctx.Err()}
		case <-reset:
			silentSince = time.Now()
		case <-time.After(getInterval(time.Since(silentSince))):
		}
	}
}

// RunHandshake runs exchange on conn, and closes conn if exchange fails, ctx ends or timeout passes.
func RunHandshake(ctx context.Context, conn net.Conn, timeout time.Duration, exchange func() error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	err := exchange()
	if !stop() {
		return ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
	}
	return err
}
