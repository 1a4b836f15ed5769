// Package resolve turns host names into IP addresses, so that a slow or failed name server delays only the first use of a name.
//
// A lookup belongs to the process, and outlives the dial that started it. Later dials wait briefly for a current answer, and
// otherwise use the previous one. Only other addresses replace it: package net also reports an absent name if the query
// of one address family or search domain has failed, and the handshake refuses a stranger at an outdated address.
package resolve

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// refreshInterval is the least time between two lookups of one name, however often a dead peer is dialed.
	refreshInterval = time.Second
	// refreshTimeout is how long after its start a lookup delays the dials that have an earlier answer.
	refreshTimeout = 50 * time.Millisecond
	// preloadMargin is how much longer than the slowest successful lookup Preload waits for the others.
	preloadMargin = 200 * time.Millisecond
)

// Default is the process's cache of the system's resolver.
var Default = NewCache(func(host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(context.Background(), "ip", host)
})

// Cache is safe for concurrent use. It never forgets a name, of which a cluster has at most a few for each node ID.
type Cache struct {
	lookUpHost func(host string) ([]netip.Addr, error)

	mutex   sync.Mutex
	entries map[string]*entry
	// maxDuration is that of the slowest successful lookup. hasSuccess is closed after the first one.
	maxDuration time.Duration
	hasSuccess  chan struct{}
}

// entry is the state of one name. Both addresses and err are nil until its first lookup has ended.
type entry struct {
	addresses []netip.Addr
	err       error
	// startedAt is the start of the latest lookup, and ended is closed at its end.
	startedAt time.Time
	ended     chan struct{}
	isRunning bool
}

// NewCache returns a Cache of the results of lookUpHost, which must have its own timeout.
func NewCache(lookUpHost func(host string) ([]netip.Addr, error)) *Cache {
	return &Cache{lookUpHost: lookUpHost, entries: map[string]*entry{}, hasSuccess: make(chan struct{})}
}

// Resolve returns address, which is a host and a port, once for each IP address of the host.
func (c *Cache) Resolve(ctx context.Context, address string) ([]string, error) {
	host, port, isName := splitName(address)
	if !isName {
		return []string{address}, nil
	}
	state := c.startLookup(host)
	var timeout <-chan time.Time
	if state.hasAnswer() {
		timeout = time.After(time.Until(state.startedAt.Add(refreshTimeout)))
	}
	select {
	case <-state.ended:
		state = c.getEntry(host)
	case <-timeout:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "no answer from the name servers: " + ctx.Err().Error(), UnwrapErr: ctx.Err()}
	}
	var resolved []string
	for _, ip := range state.addresses {
		resolved = append(resolved, net.JoinHostPort(ip.Unmap().String(), port))
	}
	return resolved, state.err
}

// StartLookup looks up the host of address in the background.
func (c *Cache) StartLookup(address string) {
	if host, _, isName := splitName(address); isName {
		c.startLookup(host)
	}
}

// Preload waits for the first lookups of addresses, so that these do not count towards the timeout of a call. It does not wait for
// names that are much slower than the others, such as those that only a destroyed site can resolve.
func (c *Cache) Preload(ctx context.Context, addresses []string) {
	var pending []entry
	hasSuccess := c.hasSuccess
	for _, address := range addresses {
		if host, _, isName := splitName(address); !isName {
			hasSuccess = make(chan struct{})
			close(hasSuccess)
		} else if state := c.startLookup(host); !state.hasAnswer() {
			pending = append(pending, state)
		}
	}
	for _, state := range pending {
		select {
		case <-state.ended:
		case <-ctx.Done():
		case <-hasSuccess:
			select {
			case <-state.ended:
			case <-ctx.Done():
			case <-time.After(time.Until(state.startedAt.Add(c.getMaxDuration() + preloadMargin))):
			}
		}
	}
}

// Listen is net.Listen for TCP, and likewise prefers an IPv4 address of the host.
func (c *Cache) Listen(address string) (*net.TCPListener, error) {
	resolved, err := c.Resolve(context.Background(), address)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(resolved, func(candidate string) bool { return candidate != "" && candidate[0] != '[' })
	listener, err := net.Listen("tcp", resolved[max(index, 0)])
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// splitName reports whether the host of address needs a lookup. Package net reports a malformed address when it is used.
func splitName(address string) (host, port string, isName bool) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return "", "", false
	}
	_, err = netip.ParseAddr(host)
	return host, port, err != nil
}

func (e *entry) hasAnswer() bool { return e.addresses != nil || e.err != nil }

func (c *Cache) getEntry(host string) entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return *c.entries[host]
}

func (c *Cache) getMaxDuration() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxDuration
}

// startLookup starts a lookup of host unless one runs or is recent, and returns a copy of its entry.
func (c *Cache) startLookup(host string) entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.entries[host]
	if state == nil {
		state = &entry{}
		c.entries[host] = state
	}
	if !state.isRunning && time.Since(state.startedAt) >= refreshInterval {
		state.startedAt, state.ended, state.isRunning = time.Now(), make(chan struct{}), true
		go func() {
			addresses, err := c.lookUpHost(host)
			c.finishLookup(state, addresses, err)
		}()
	}
	return *state
}

func (c *Cache) finishLookup(state *entry, addresses []netip.Addr, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil || state.addresses == nil {
		state.addresses, state.err = addresses, err
	}
	if err == nil {
		c.maxDuration = max(c.maxDuration, time.Since(state.startedAt))
		select {
		case <-c.hasSuccess:
		default:
			close(c.hasSuccess)
		}
	}
	state.isRunning = false
	close(state.ended)
}
