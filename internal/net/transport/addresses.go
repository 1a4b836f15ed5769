package transport

import (
	"context"
	"fmt"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

// listCandidates returns target as SetPeer has described it, and as the cluster file does if that gives another
// address. Either may be outdated: the cluster learns a new address only from the process that listens there.
func (t *Transport) listCandidates(target *peer) (candidates []*topology.Node) {
	recorded := target.node.Load()
	if recorded != nil {
		candidates = append(candidates, recorded)
	}
	for index := range t.options.FileNodes {
		listed := &t.options.FileNodes[index]
		if listed.ID == target.id && (recorded == nil || listed.Addresses != recorded.Addresses) {
			candidates = append(candidates, listed)
		}
	}
	return candidates
}

// dialPeer tries each address of target. Its error satisfies isProcessAbsent only if that holds at all of them.
func (t *Transport) dialPeer(ctx context.Context, target *peer, lane env.Lane, timeout time.Duration) (*connection, error) {
	candidates := t.listCandidates(target)
	switch len(candidates) {
	case 0:
		return nil, fmt.Errorf("node ID=%d has no known address", target.id)
	case 1:
		return t.dialNode(ctx, candidates[0], lane, timeout)
	}
	var failure error
	for _, node := range candidates {
		// An address that drops all packets must not keep the other from being tried.
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		established, err := t.dialNode(attemptContext, node, lane, timeout)
		cancel()
		if err == nil {
			return established, nil
		}
		if failure == nil || isProcessAbsent(failure) {
			failure = err
		}
	}
	return nil, failure
}
