package devcluster

import (
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// portReservation holds sockets that are bound with SO_REUSEADDR and do not listen. A server can
// still listen on such a port, but the kernel gives it to no one who asks for any free port. The link
// process holds the cluster's ports, so that a killed node finds its own free when it restarts.
type portReservation struct{ descriptors map[netip.AddrPort]int }

// assignAddresses reserves a free loopback port for each of addresses.
func (r *portReservation) assignAddresses(addresses ...*string) error {
	for _, address := range addresses {
		reserved, err := r.reserveAddress(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0))
		if err != nil {
			return fmt.Errorf("reserve a loopback port: %w", err)
		}
		*address = reserved.String()
	}
	return nil
}

func (r *portReservation) reserveAddress(address netip.AddrPort) (netip.AddrPort, error) {
	if _, isHeld := r.descriptors[address]; isHeld {
		return address, nil
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return address, err
	}
	if address, err = bindSocket(fd, address); err != nil {
		_ = unix.Close(fd)
		return address, err
	}
	if r.descriptors == nil {
		r.descriptors = map[netip.AddrPort]int{}
	}
	r.descriptors[address] = fd
	return address, nil
}

func bindSocket(fd int, address netip.AddrPort) (netip.AddrPort, error) {
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return address, err
	}
	if err := unix.Bind(fd, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}); err != nil {
		return address, err
	}
	bound, err := unix.Getsockname(fd)
	if err != nil {
		return address, err
	}
	return netip.AddrPortFrom(address.Addr(), uint16(bound.(*unix.SockaddrInet4).Port)), nil
}

func (r *portReservation) releasePorts() {
	for _, fd := range r.descriptors {
		_ = unix.Close(fd)
	}
	r.descriptors = nil
}
