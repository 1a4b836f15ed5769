package feedreader

import (
	"cmp"
	"fmt"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	pollInterval = 50 * time.Millisecond
	// After rotationDelay without a new snapshot, each poll goes to another node, because the last one may be cut off.
	rotationDelay = 1500 * time.Millisecond
	// A refusal is final once it has lasted for confirmationDelay. That covers a new setting and a refresh of the topology.
	confirmationDelay = time.Second
	// partialConfirmationDelay replaces it if other nodes cannot tell. That never ends for a fenced one, or one without replicas.
	partialConfirmationDelay = 5 * time.Second
	// After each node or replica has failed once, the next attempt waits for a backoff that doubles within these limits.
	minBackoff = 20 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

func computeBackoff(passCount int) time.Duration {
	return min(minBackoff<<min(passCount, 8), maxBackoff)
}

// boundsPoller asks one node at a time for the snapshots after a cursor.
type boundsPoller struct {
	caller *caller
	// prefix is in each query, so that a node refuses a forbidden one also while the feed pauses.
	prefix     []byte
	isInFlight bool
	nextPollAt time.Duration
	// nodeIndex selects a result of listNodes, modulo their count.
	nodeIndex int
	// emptySince is the time of the first answer without a snapshot since one that had any, or zero.
	emptySince time.Duration
	// failureCount counts the polls since the last answer with feed.StatusOK, the first of which ended at failingSince.
	failureCount int
	failingSince time.Duration
	lastFailure  error
	// refusedSince is the end of the first of the consecutive passes in which a node has refused, or zero.
	refusedSince time.Duration
	// isolatedSince is zero unless only one node answers, and has no snapshot. That is how a forwarding node sees its own isolation.
	isolatedSince time.Duration
	// primarySilentSince is the first failure of a primary node since one has answered or any has had a snapshot, or zero. Only a feed
	// that includes a single site sets it: the other site cannot know whether that feed has a pause.
	primarySilentSince time.Duration
	// passStatuses has an element for each status in the current pass over all nodes.
	passStatuses map[feed.Status]bool
}

// listNodes returns the storage nodes, starting with those of the primary site, which learn of a snapshot first.
func listNodes(current *topology.Topology) []base.NodeID {
	var primaryIDs, secondaryIDs []base.NodeID
	for index := range current.Nodes {
		switch node := &current.Nodes[index]; {
		case node.Role != topology.RoleStorage || node.State == topology.NodeRemoved:
		case node.Site == current.PrimarySite:
			primaryIDs = append(primaryIDs, node.ID)
		default:
			secondaryIDs = append(secondaryIDs, node.ID)
		}
	}
	return append(primaryIDs, secondaryIDs...)
}

// pollIfDue passes an answer to handleBounds if it is valid or final.
func (p *boundsPoller) pollIfDue(request feed.BoundsRequest, handleBounds func(*feed.Bounds) error) {
	if p.isInFlight || !p.caller.isDue(p.nextPollAt) {
		return
	}
	p.isInFlight = true
	current := p.caller.router.GetTopology()
	nodes := listNodes(current)
	node := nodes[p.nodeIndex%len(nodes)]
	isPrimary := current.FindNode(node).Site == current.PrimarySite
	query := request.MakeQuery()
	query.Key = p.prefix
	p.caller.submitQuery(node, query, func(answer result) (err error) {
		p.isInFlight = false
		var bounds feed.Bounds
		if err = answer.err; err == nil {
			bounds, err = feed.DecodeBounds(answer.page)
		}
		switch {
		case answer.code == command.CodeInvalid: // The node's binary has no feed.
			p.recordStatus(feed.StatusDisabled)
		case err != nil:
		case bounds.Status == feed.StatusUnavailable || bounds.Status == feed.StatusDisabled || bounds.Status == feed.StatusExpired:
			if p.recordStatus(bounds.Status); bounds.IsDiverged() {
				p.recordStatus(feed.StatusLost)
			}
			err = fmt.Errorf("status=%s", bounds.Status)
		default:
			if p.recordSuccess(len(bounds.Snapshots) > 0, len(nodes)); isPrimary || len(bounds.Snapshots) > 0 {
				p.primarySilentSince = 0
			}
			return handleBounds(&bounds)
		}
		if isPrimary && request.IncludesSingleSite {
			p.primarySilentSince = cmp.Or(p.primarySilentSince, p.caller.getTime())
		}
		if status := p.recordFailure(fmt.Errorf("list the snapshots at node=%d: %w", node, err), len(nodes)); status != feed.StatusUnavailable {
			return handleBounds(&feed.Bounds{Status: status})
		}
		return nil
	})
}

func (p *boundsPoller) recordStatus(status feed.Status) {
	if p.passStatuses == nil {
		p.passStatuses = map[feed.Status]bool{}
	}
	p.passStatuses[status] = true
}

func (p *boundsPoller) recordSuccess(hasSnapshots bool, nodeCount int) {
	now := p.caller.getTime()
	if hasSnapshots || p.failureCount < nodeCount-1 {
		p.isolatedSince = 0
	} else {
		p.isolatedSince = cmp.Or(p.isolatedSince, now)
	}
	p.nextPollAt, p.failureCount, p.refusedSince, p.passStatuses = now+pollInterval, 0, 0, nil
	switch {
	case hasSnapshots:
		p.emptySince = 0
	case p.emptySince == 0:
		p.emptySince = now
	case now-p.emptySince > rotationDelay:
		p.nodeIndex++
	}
}

// recordFailure returns the refusal of the nodes once it is final, or else feed.StatusUnavailable.
func (p *boundsPoller) recordFailure(cause error, nodeCount int) feed.Status {
	now := p.caller.getTime()
	if p.failureCount == 0 {
		p.failingSince = now
	}
	p.failureCount, p.nodeIndex, p.lastFailure = p.failureCount+1, p.nodeIndex+1, cause
	if p.failureCount%nodeCount != 0 {
		return feed.StatusUnavailable
	}
	statuses := p.passStatuses
	p.nextPollAt, p.passStatuses = now+computeBackoff(p.failureCount/nodeCount), nil
	p.caller.router.RequestTopology()
	if !statuses[feed.StatusExpired] && !statuses[feed.StatusDisabled] {
		p.refusedSince = 0
		return feed.StatusUnavailable
	}
	p.refusedSince = cmp.Or(p.refusedSince, now)
	switch duration := now - p.refusedSince; {
	case duration < confirmationDelay || statuses[feed.StatusUnavailable] && duration < partialConfirmationDelay:
		return feed.StatusUnavailable
	case statuses[feed.StatusLost]:
		return feed.StatusLost
	case statuses[feed.StatusExpired]:
		return feed.StatusExpired
	default:
		return feed.StatusDisabled
	}
}

// checkRetryTimeout fails once no poll has succeeded for timeout, or only at an isolated node or site. No timeout applies
// to a refused certificate.
func (p *boundsPoller) checkRetryTimeout(timeout time.Duration) error {
	now := p.caller.getTime()
	if p.failureCount > 0 && now-p.failingSince > confirmationDelay {
		if err := p.caller.findCertificateRefusal(); err != nil {
			return err
		}
	}
	hasTimedOut := func(since time.Duration) bool { return since != 0 && now-since > timeout }
	if p.failureCount > 0 && now-p.failingSince > timeout || hasTimedOut(p.isolatedSince) || hasTimedOut(p.primarySilentSince) {
		return fmt.Errorf("%w: %w", ErrUnavailable, p.lastFailure)
	}
	return nil
}
