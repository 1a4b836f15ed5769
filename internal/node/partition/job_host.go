package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// jobHost implements jobdriver.Leadership.
type jobHost struct {
	replica    *replica
	leadership *leadership
}

func (h jobHost) HasEnded() bool { return h.replica.leadership != h.leadership }

func (h jobHost) GetJobs() (*staging.Table, base.LogIndex) {
	return h.replica.partition.store.GetJobs(h.replica.shard)
}

func (h jobHost) ProposeCommand(data []byte) base.LogIndex {
	if r := h.replica; r.partition.checkLeader(r) != command.CodeOK || r.checkAppend() != command.CodeOK {
		return 0
	}
	return h.replica.proposeStep(data)
}

// proposeStep ignores overload and full disks, because only steps unlock the shard. It returns zero while the write buffer is
// full, as every other write would then wait for a flush.
func (r *replica) proposeStep(data []byte) base.LogIndex {
	p := r.partition
	if p.checkLeader(r) != command.CodeOK || p.isBackpressured() || p.store.IsBufferFull() {
		return 0
	}
	p.readProposalClocks()
	index, err := r.proposeCommand(data)
	if err != nil {
		return 0
	}
	r.markDirty()
	return index
}

// watchJobs takes the arguments of jobdriver.Driver.WatchShard. It does nothing unless r leads.
func (r *replica) watchJobs(index base.LogIndex, mayLock bool) {
	if l := r.leadership; l != nil {
		r.partition.assertSerial()
		r.partition.jobs.WatchShard(&l.jobs, jobHost{r, l}, index, mayLock)
	}
}

// resumeJobs starts a leadership. observeJobEntries covers the entries that commit later.
func (r *replica) resumeJobs() {
	jobs, appliedIndex := r.partition.store.GetJobs(r.shard)
	if _, isRunning := jobs.FindRunningJob(); jobs != nil || r.lastJobIndex > appliedIndex {
		r.watchJobs(min(r.lastJobIndex, r.group.GetAppliedMeta().Index), isRunning || r.lastJobIndex > appliedIndex)
	}
}

// observeJobProposal takes an encoded command that the leader has appended at index. A job of one part ends in its commit.
func (r *replica) observeJobProposal(data []byte, index base.LogIndex) {
	if command.GetJobOperation(data) != command.JobCommit {
		return
	}
	if decoded := new(command.Command); command.DecodeCommand(data, decoded) == nil && decoded.Job.PartCount > 1 {
		r.watchJobs(index, true)
	}
}

func isJobEntry(entry raft.Entry) bool {
	return entry.Kind == raft.EntryNormal && command.GetJobOperation(entry.Data) != 0
}

// observeJobEntries takes committed entries that are in the apply queue.
func (r *replica) observeJobEntries(entries []raft.Entry) {
	for _, entry := range entries {
		if !isJobEntry(entry) {
			continue
		}
		mayChangeKeys := command.GetJobOperation(entry.Data).MayChangeKeys()
		r.lastJobIndex, r.partition.archive.mayHaveInstalledParts = entry.Index, true
		if r.watchJobs(entry.Index, mayChangeKeys); mayChangeKeys && r.leadership != nil {
			r.leadership.lastStepIndex = entry.Index
		}
	}
	if r.leadership != nil {
		r.getApplyQueue().addBarrier(nil, r.partition.jobs.AdvanceJobs)
	}
}
