package topology

import (
	"errors"
	"net"
	"net/netip"
	"regexp"
	"strconv"
)

// DefaultGRPCPort is the port of a storage node that has a host key and no grpc_address.
const DefaultGRPCPort = 7400

// maxHostNameLength is not part of hostNamePattern, where it would take 1 ms to compile at every start.
const maxHostNameLength = 253

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]*$`)

// ValidateAddress checks that other processes can dial address.
func ValidateAddress(address string) error {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return errors.New(`expected host:port, such as "10.0.0.1:7400"`)
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return errors.New("the port must be between 1 and 65535")
	}
	return ValidateHost(host)
}

// ValidateHost checks that host names one machine.
func ValidateHost(host string) error {
	ip, err := netip.ParseAddr(host)
	switch {
	case host == "" || ip.IsUnspecified():
		return errors.New("other processes dial this address, so it must name one host")
	case err != nil && (len(host) > maxHostNameLength || !hostNamePattern.MatchString(host)):
		return errors.New("the host must be a DNS name or an IP address")
	}
	return nil
}

// IsLoopbackAddress reports whether the host of address is "localhost" or a loopback IP address.
func IsLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
