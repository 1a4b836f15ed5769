package resolve

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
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

func TestOnlyDeletedNameLosesItsAddresses(t *testing.T) {
	runWithCache(t, answer{ip: "192.0.2.1"}, func(t *testing.T, cache *Cache, server *nameServer) {
		requireAddress(t, cache, "192.0.2.1:1", 0)
		for _, next := range []answer{{ip: "192.0.2.2"}, {err: &net.DNSError{IsTemporary: true}}} {
			server.setAnswer(next)
			time.Sleep(refreshInterval)
			requireAddress(t, cache, "192.0.2.2:1", 0)
		}
		notFound := &net.DNSError{IsNotFound: true}
		server.setAnswer(answer{err: notFound})
		time.Sleep(refreshInterval)
		_, err := cache.Resolve(t.Context(), "node:1")
		require.ErrorIs(t, err, notFound)
	})
}

// The response codes of DNS.
const (
	codeNoError       = 0
	codeServerFailure = 2
	codeNameError     = 3
)

// answerQuery reads one DNS query of type A or AAAA. Without an error, the name has the address 192.0.2.1 and none for IPv6.
// A failure arrives first, because package net prefers the later error.
func answerQuery(connection net.Conn, ipv4Code, ipv6Code byte) {
	defer connection.Close()
	const headerSize = 12
	var size uint16
	_ = binary.Read(connection, binary.BigEndian, &size) // The next read fails too.
	query := make([]byte, size)
	if _, err := io.ReadFull(connection, query); err != nil || size == 0 {
		return
	}
	nameEnd := headerSize + bytes.IndexByte(query[headerSize:], 0) + 1
	code, answerCount, record := ipv6Code, byte(0), []byte(nil)
	if binary.BigEndian.Uint16(query[nameEnd:]) == 1 {
		if code = ipv4Code; code == codeNoError {
			answerCount, record = 1, []byte{0xc0, headerSize, 0, 1, 0, 1, 0, 0, 0, 30, 0, 4, 192, 0, 2, 1}
		}
	}
	if code != codeServerFailure {
		time.Sleep(20 * time.Millisecond)
	}
	response := slices.Concat(query[:2], []byte{0x85, 0x80 | code, 0, 1, 0, answerCount, 0, 0, 0, 0}, query[headerSize:nameEnd+4], record)
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
}

func TestPartlyFailedLookupIsNoAbsentName(t *testing.T) {
	lookUpWithCodes := func(ipv4Code, ipv6Code byte) ([]netip.Addr, error) {
		dial := func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			go answerQuery(serverEnd, ipv4Code, ipv6Code)
			return clientEnd, nil
		}
		return lookUpAddresses(&net.Resolver{PreferGo: true, Dial: dial}, &net.Resolver{PreferGo: true, Dial: dial, StrictErrors: true}, "node.example")
	}
	for _, codes := range [][2]byte{{codeServerFailure, codeNoError}, {codeNameError, codeServerFailure}} {
		_, err := lookUpWithCodes(codes[0], codes[1])
		require.Error(t, err)
		require.False(t, isNameAbsent(err), err)
	}
	_, err := lookUpWithCodes(codeNameError, codeNameError)
	require.True(t, isNameAbsent(err), err)
	addresses, err := lookUpWithCodes(codeNoError, codeServerFailure)
	require.NoError(t, err)
	require.Len(t, addresses, 1)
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
