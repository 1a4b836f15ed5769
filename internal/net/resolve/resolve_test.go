package resolve

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// answer is what the name servers return for every name but "destroyed", which times out after 10 s.
type answer struct {
	delay time.Duration
	ip    string
	err   error
}

type nameServer struct {
	mutex       sync.Mutex
	answer      answer
	lookupCount int
}

func (s *nameServer) setAnswer(next answer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answer = next
}

func (s *nameServer) lookUpHost(host string) ([]netip.Addr, error) {
	s.mutex.Lock()
	current := s.answer
	s.lookupCount++
	s.mutex.Unlock()
	if host == "destroyed" {
		current = answer{delay: 10 * time.Second, err: &net.DNSError{IsTimeout: true}}
	}
	time.Sleep(current.delay)
	if current.err != nil {
		return nil, current.err
	}
	return []netip.Addr{netip.MustParseAddr(current.ip)}, nil
}

func runWithCache(t *testing.T, first answer, test func(*testing.T, *Cache, *nameServer)) {
	synctest.Test(t, func(t *testing.T) {
		server := &nameServer{answer: first}
		test(t, NewCache(server.lookUpHost), server)
		time.Sleep(time.Minute) // The last lookups end.
	})
}

func requireAddress(t *testing.T, cache *Cache, expected string, expectedDelay time.Duration) {
	t.Helper()
	start := time.Now()
	addresses, err := cache.Resolve(t.Context(), "node:1")
	require.NoError(t, err)
	require.Equal(t, []string{expected}, addresses)
	require.Equal(t, expectedDelay, time.Since(start))
}

func TestSlowLookupOutlivesItsDial(t *testing.T) {
	runWithCache(t, answer{delay: 5 * time.Second, ip: "192.0.2.1"}, func(t *testing.T, cache *Cache, server *nameServer) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := cache.Resolve(ctx, "node:1")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		requireAddress(t, cache, "192.0.2.1:1", 4*time.Second)
		server.setAnswer(answer{delay: 5 * time.Second, ip: "2001:db8::2"})
		requireAddress(t, cache, "192.0.2.1:1", refreshTimeout)
		requireAddress(t, cache, "192.0.2.1:1", 0)
		time.Sleep(5 * time.Second)
		requireAddress(t, cache, "[2001:db8::2]:1", refreshTimeout)
	})
}

func TestOnlyOtherAddressesReplaceThoseOfName(t *testing.T) {
	runWithCache(t, answer{ip: "192.0.2.1"}, func(t *testing.T, cache *Cache, server *nameServer) {
		requireAddress(t, cache, "192.0.2.1:1", 0)
		for _, next := range []answer{{ip: "192.0.2.2"}, {err: &net.DNSError{IsTemporary: true}}, {err: &net.DNSError{IsNotFound: true}}} {
			server.setAnswer(next)
			time.Sleep(refreshInterval)
			requireAddress(t, cache, "192.0.2.2:1", 0)
		}
	})
}

func TestDeadPeerCostsOneLookupPerInterval(t *testing.T) {
	runWithCache(t, answer{ip: "192.0.2.1"}, func(t *testing.T, cache *Cache, server *nameServer) {
		for range 1000 {
			requireAddress(t, cache, "192.0.2.1:1", 0)
			time.Sleep(refreshInterval / 100)
		}
		require.Equal(t, 10, server.lookupCount)
	})
}

func TestPreloadWaitsOnlyForTypicalLookups(t *testing.T) {
	for _, test := range []struct {
		addresses     []string
		expectedDelay time.Duration
	}{
		{[]string{"first:1", "second:1"}, 5 * time.Second},
		{[]string{"destroyed:1", "second:1"}, 5*time.Second + preloadMargin},
		{[]string{"destroyed:1", "192.0.2.1:1"}, preloadMargin},
		{[]string{"destroyed:1"}, 10 * time.Second},
		{[]string{"192.0.2.1:1", ":1", "malformed"}, 0},
	} {
		runWithCache(t, answer{delay: 5 * time.Second, ip: "192.0.2.1"}, func(t *testing.T, cache *Cache, _ *nameServer) {
			start := time.Now()
			cache.Preload(t.Context(), test.addresses)
			require.Equal(t, test.expectedDelay, time.Since(start), test.addresses)
		})
	}
}
