package sim

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/wal"
)

func TestLateNodeOffersStoreBeforeRetiredStore(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		voter.release()
		c.RunResumers(10*time.Second, nil)
		voter.holdDown()
		c.RunFor(5 * time.Second)
		c.RunAdmin(&twinkvv1.RetireNodesRequest{Names: []string{voter.Spec.Name}, ConfirmDataLoss: ClusterName})
		voter.release()
		learner.release()
		c.RunResumers(20*time.Second, nil)
		require.Len(t, voter.Quarantined, 2)
		require.NotNil(t, c.FindLeader(0))
	}, 0)
}

// newResumerWithUnreadableStore returns a Resumer whose latest store fails to open with cause.
func (p *Process) newResumerWithUnreadableStore(cause error) *reconcile.Resumer {
	resumer := p.newResumer(nil)
	resumer.Sources = append(resumer.Sources, offline.MakeUnreadableSource("latest", cause))
	return resumer
}

func (p *Process) runResumerRound(resumer *reconcile.Resumer) error {
	_, err := resumer.RunRound(p.GetNode().GetTopology())
	p.cluster.RunFor(time.Second)
	return err
}

func TestLateNodeOffersStoreBeforeCorruptStore(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		learner.release()
		c.RunResumers(10*time.Second, nil)
		voter.release()
		c.RunFor(10 * time.Second)
		require.ErrorIs(t, voter.runResumerRound(voter.newResumerWithUnreadableStore(syscall.EMFILE)), syscall.EMFILE)
		resumer := voter.newResumerWithUnreadableStore(wal.ErrCorrupt)
		require.NoError(t, voter.runResumerRound(resumer))
		require.Zero(t, c.GetTopology().Layouts[0], "the corrupt store may be from before the promotion")
		require.NoError(t, c.readmitNode(learner))
		require.NoError(t, voter.runResumerRound(resumer))
		c.RunResumers(5*time.Second, nil)
	}, 0)
}

// The voter's Resumer restarts after the grant, and cannot tell which of its stores was offered.
func TestGrantIsReleasedIfOfferedStoreMayBeCorrupt(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, _ *Process) {
		voter.release()
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, c.readmitNode(voter))
		c.RunFor(time.Second)
		require.ErrorContains(t, voter.runResumerRound(voter.newResumerWithUnreadableStore(wal.ErrCorrupt)), "dr import")
		require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}
