package client

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/puvela/twinkv/internal/net/router"
)

// mismatchSet collects the nodes of another cluster that one fetch of the shard map has reached.
type mismatchSet struct {
	// endpoints are Options.Endpoints.
	endpoints []string

	mutex   sync.Mutex // Guards the fields below.
	targets []string
	message string
}

// addRefusal takes the gRPC target of a node, and the message of its refusal.
func (s *mismatchSet) addRefusal(target, message string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.targets, s.message = append(s.targets, target[strings.LastIndexByte(target, '/')+1:]), message
}

// makeError returns nil without a refusal. The result is a router.ErrClusterChanged if at least half of the endpoints have
// refused, which one site can do. Fewer may be outdated addresses of a cluster that is only unreachable.
func (s *mismatchSet) makeError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.targets) == 0 {
		return nil
	}
	err := fmt.Errorf("cluster ID mismatch: the client has %s", s.message)
	others := slices.DeleteFunc(slices.Clone(s.endpoints), func(address string) bool { return slices.Contains(s.targets, address) })
	if 2*len(others) <= len(s.endpoints) {
		return fmt.Errorf("%w: %w", router.ErrClusterChanged, err)
	}
	return err
}
