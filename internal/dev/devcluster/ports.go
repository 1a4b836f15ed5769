package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/config"
)

// A cluster's ports lie below Linux's default ephemeral range. So no outgoing connection takes one while nothing
// reserves it, as when the cluster or its link process is stopped.
const (
	minPort   = 11000
	portCount = 32768 - minPort
)

// portReservation holds sockets that are bound with SO_REUSEADDR and do not listen. A server can
// still listen on such a port, but no other cluster selects it. The link process holds the cluster's
// ports, so that a killed node finds its own free when it restarts.
type portReservation struct {
	descriptors map[netip.AddrPort]int
	// nextPort is the next candidate, or zero before the first. Consecutive ports overlap those of a stopped
	// cluster less often than independent ones would.
	nextPort int
}

// ReserveAddresses returns count loopback addresses for a server of another project, which no cluster and no outgoing
// connection takes until release. The caller must call release even after an error.
func ReserveAddresses(count int) (addresses []netip.AddrPort, release func(), err error) {
	var reservation portReservation
	for range count {
		address, err := reservation.reserveFreeAddress()
		if err != nil {
			return nil, reservation.releasePorts, fmt.Errorf("reserve a loopback port: %w", err)
		}
		addresses = append(addresses, address)
	}
	return addresses, reservation.releasePorts, nil
}

// assignAddresses reserves a free loopback port for each of addresses.
func (r *portReservation) assignAddresses(addresses ...*string) error {
	for _, address := range addresses {
		reserved, err := r.reserveFreeAddress()
		if err != nil {
			return fmt.Errorf("reserve a loopback port: %w", err)
		}
		*address = reserved.String()
	}
	return nil
}

func (r *portReservation) reserveFreeAddress() (address netip.AddrPort, err error) {
	r.nextPort = cmp.Or(r.nextPort, minPort+rand.N(portCount))
	for range portCount {
		address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(r.nextPort))
		r.nextPort = minPort + (r.nextPort+1-minPort)%portCount
		if err = r.holdSocket(address, true); !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	return address, err
}

// reserveServerAddresses reserves the ports of every server of cluster.
func (r *portReservation) reserveServerAddresses(cluster *config.Cluster) {
	nodes := slices.Clone(cluster.Nodes)
	if cluster.Arbiter != nil {
		nodes = append(nodes, *cluster.Arbiter)
	}
	for _, node := range nodes {
		for _, text := range []string{node.Addresses.Peer, node.Addresses.Stream, node.Addresses.GRPC, node.Addresses.HTTP} {
			if address, err := netip.ParseAddrPort(text); err == nil && address.Addr().Is4() {
				// This fails while a process listens on the port, which then needs no reservation.
				_ = r.reserveAddress(address)
			}
		}
	}
}

// reserveAddress reserves an address that another portReservation may hold too.
func (r *portReservation) reserveAddress(address netip.AddrPort) error {
	if _, isHeld := r.descriptors[address]; isHeld {
		return nil
	}
	return r.holdSocket(address, false)
}

func (r *portReservation) holdSocket(address netip.AddrPort, mustBeUnused bool) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err := bindSocket(fd, address, mustBeUnused); err != nil {
		_ = unix.Close(fd)
		return err
	}
	if r.descriptors == nil {
		r.descriptors = map[netip.AddrPort]int{}
	}
	r.descriptors[address] = fd
	return nil
}

// bindSocket leaves SO_REUSEADDR set. A bind that precedes the option fails if any socket has the port.
func bindSocket(fd int, address netip.AddrPort, mustBeUnused bool) error {
	allowReuse := func() error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) }
	if !mustBeUnused {
		if err := allowReuse(); err != nil {
			return err
		}
	}
	if err := unix.Bind(fd, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}); err != nil {
		return err
	}
	return allowReuse()
}

func (r *portReservation) releasePorts() {
	for _, fd := range r.descriptors {
		_ = unix.Close(fd)
	}
	r.descriptors = nil
}
