package jobdriver

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// maxLockedSize bounds the staged bytes of the running jobs before a further commit.
const maxLockedSize = 64 << 20

// A message is one of these kinds and a command.Decision. An outcome continues with the epoch of the decision's commit, or zero.
const (
	kindInquiry = iota
	kindOutcome
)

// Network connects a Driver to that of the leader of command.DecisionShard. Messages may be lost, repeated and delayed. The
// receiver of a message activates the sender's state ID first, so no commit has an earlier async state than its decision.
type Network interface {
	// ListReachableNodes includes the node itself.
	ListReachableNodes() []base.NodeID
	SendMessage(to base.NodeID, data []byte)
	// GetDecisions returns the applied state of command.DecisionShard, or zero values unless the node serves that shard.
	GetDecisions() (jobs *staging.Table, appliedVersion base.Version)
}

// preparedJob is a job in staging.PhasePrepared.
type preparedJob struct {
	job *staging.Job
	// decisionEpoch is set from the arrival of a positive outcome until the proposal of the commit.
	decisionEpoch base.Epoch
}

// updatePreparedJob leaves a shard without such a job in d.prepared, until AdvanceJobs removes it.
func (d *Driver) updatePreparedJob(s *Shard) {
	jobs, _ := s.leadership.GetJobs()
	switch job := jobs.FindPreparedJob(); {
	case job == nil || s.leadership.HasEnded():
		s.prepared = nil
	case s.prepared == nil:
		s.prepared, d.prepared = &preparedJob{job: job}, append(d.prepared, s)
	case s.prepared.job.Decision != job.Decision:
		s.prepared = &preparedJob{job: job}
	}
}

// sendInquiries asks every node, because the layout of command.DecisionShard need not name its leader.
func (d *Driver) sendInquiries(network Network) {
	var decisions []command.Decision
	for _, s := range d.prepared {
		if decision := s.prepared.job.Decision; s.prepared.decisionEpoch == 0 && !s.isLocked && !slices.Contains(decisions, decision) {
			decisions = append(decisions, decision)
		}
	}
	for _, decision := range decisions {
		for _, node := range network.ListReachableNodes() {
			network.SendMessage(node, decision.AppendTo([]byte{kindInquiry}))
		}
	}
}

// ReceiveMessage fails only for malformed data.
func (d *Driver) ReceiveMessage(network Network, from base.NodeID, data []byte) error {
	reader := codec.MakeReader(data)
	kind, decision := reader.ReadBounded(kindOutcome), command.ReadDecision(&reader)
	var decisionEpoch base.Epoch
	if kind == kindOutcome {
		decisionEpoch = base.ReadEpoch(&reader)
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	if kind == kindOutcome {
		d.handleOutcome(decision, decisionEpoch)
	} else {
		answerInquiry(network, from, decision)
	}
	return nil
}

// answerInquiry needs no confirmation of the leadership. Any state from the begin of decision on has its outcome, or none yet.
func answerInquiry(network Network, from base.NodeID, decision command.Decision) {
	jobs, appliedVersion := network.GetDecisions()
	if decisionEpoch, isKnown := jobs.FindOutcome(decision); isKnown && appliedVersion >= decision.Version {
		network.SendMessage(from, codec.AppendUvarint(decision.AppendTo([]byte{kindOutcome}), decisionEpoch))
	}
}

func (d *Driver) handleOutcome(decision command.Decision, decisionEpoch base.Epoch) {
	for _, s := range d.prepared {
		switch {
		case s.prepared.job.Decision != decision || s.isLocked:
		case decisionEpoch == 0:
			d.resolveJob(s, &command.JobCommand{Operation: command.JobAbort, ID: s.prepared.job.ID})
		default:
			s.prepared.decisionEpoch = decisionEpoch
		}
	}
	d.commitDecidedJobs()
}

func (d *Driver) commitDecidedJobs() {
	var lockedSize int64
	for _, s := range d.locked {
		lockedSize += s.lockedSize
	}
	for _, s := range d.prepared {
		if prepared := s.prepared; lockedSize < maxLockedSize && prepared.decisionEpoch != 0 && !s.isLocked {
			d.resolveJob(s, prepared.job.MakeCommit(prepared.decisionEpoch))
			lockedSize += s.lockedSize
		}
	}
}

// resolveJob appends a commit or an abort. If the job is still prepared after that entry, a later inquiry repeats it.
func (d *Driver) resolveJob(s *Shard, c *command.JobCommand) {
	if s.leadership.HasEnded() {
		return
	}
	if index := s.leadership.ProposeCommand(command.AppendJobCommand(nil, c)); index != 0 {
		s.prepared.decisionEpoch, s.lockedSize = 0, s.prepared.job.Size
		d.WatchShard(s, s.leadership, index, true)
	}
}
