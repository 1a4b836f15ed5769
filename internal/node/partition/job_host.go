package partition

import (
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/jobdriver"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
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

// jobReplica implements jobdriver.Replica.
type jobReplica struct{ *replica }

func (r jobReplica) GetInstallState() *jobdriver.InstallState { return &r.installState }
func (r jobReplica) GetRetainIndex() base.LogIndex            { return r.group.GetRetainIndex() }
func (r jobReplica) ResumeApplying()                          { r.scheduleFlush() }

func (r jobReplica) GetJobs() *staging.Table {
	jobs, _ := r.partition.store.GetJobs(r.shard)
	return jobs
}

func (r jobReplica) ListUnappliedEntries() []raft.Entry {
	if r.isRemoved {
		return nil
	}
	return r.group.GetUnappliedEntries(r.group.GetCommitIndex())
}

func (r jobReplica) ReleaseParts(through base.LogIndex) {
	r.getApplyQueue().addUpdate(func(batch *kv.Batch) error { return batch.ReleaseInstalledParts(r.shard, through) })
}

// installHost implements jobdriver.InstallHost.
type installHost struct{ *Partition }

func (h installHost) IterateReplicas(yield func(jobdriver.Replica) bool) {
	for r := range h.iterateReplicas {
		if !r.isRemoved && !r.isInstalling && !yield(jobReplica{r}) {
			return
		}
	}
}

func (h installHost) FlushState(done func(env.Instant)) {
	h.callAfterApply(func() { h.flushStore(func() { done(h.environment.GetInstant()) }) })
}

// selectAdmitted returns the prefix of the committed entries for which the disk has space.
func (r jobReplica) selectAdmitted(entries []raft.Entry) []raft.Entry {
	if r.group.IsLogOnly() || r.installState.CountAdmittedEntries(entries) == len(entries) {
		return entries
	}
	r.partition.runSerially(r.shard, r.admitEntries)
	return entries[:r.installState.CountAdmittedEntries(entries)]
}

// admitEntries logs the commit index if entries must wait, because only their application would do that otherwise.
func (r jobReplica) admitEntries() {
	if p := r.partition; !p.installer.AdmitEntries(r) && !r.isRemoved {
		p.log.SaveHardState(r.shard, r.group.GetID(), r.group.GetHardState())
		p.commits.shards.addShard(r.shard)
	}
}

// jobNetwork implements jobdriver.Network.
type jobNetwork struct{ *Partition }

func (n jobNetwork) ListReachableNodes() []base.NodeID {
	return append(epochHost(n).ListReachableNodes(), n.options.Self.ID)
}

func (n jobNetwork) SendMessage(to base.NodeID, data []byte) {
	if to == n.options.Self.ID {
		_ = n.jobs.ReceiveMessage(n, to, data) // The node's own message is well formed.
	} else if epochHost(n).IsNodeReachable(to) {
		remote := n.beginItem(to, itemJob, command.DecisionShard, urgencyNow)
		remote.outbox = codec.AppendBytes(remote.outbox, data)
	}
}

func (n jobNetwork) GetDecisions() (jobs *staging.Table, appliedVersion base.Version) {
	r := n.findReplica(command.DecisionShard)
	if n.checkLeader(r) != command.CodeOK || r.leadership.removal.IsLocked() {
		return nil, 0
	}
	state, _ := n.store.GetShardState(r.shard) // The jobs are read later, so they are at least as new.
	jobs, _ = n.store.GetJobs(r.shard)
	return jobs, base.ComputeVersion(state.Applied.Term, state.Applied.Index)
}

func (p *Partition) receiveJobItem(from base.NodeID, reader *codec.Reader) {
	if p.jobs.ReceiveMessage(jobNetwork{p}, from, reader.ReadBytes()) != nil {
		reader.Fail()
	}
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

// resumeJobs starts a leadership.
func (r *replica) resumeJobs() {
	if r.group.IsLogOnly() { // It cannot tell whether a job locks the shard.
		r.watchJobs(math.MaxInt64, true)
		return
	}
	queuedIndex := r.group.GetAppliedMeta().Index
	lastJobIndex := min(r.lastJobIndex, queuedIndex)
	for _, entry := range r.group.GetEntries(queuedIndex+1, r.group.GetLastID().Index, math.MaxInt) {
		if isJobEntry(entry) {
			lastJobIndex = entry.Index
		}
	}
	jobs, appliedIndex := r.partition.store.GetJobs(r.shard)
	if _, isLocking := jobs.FindLockingJob(); jobs != nil || lastJobIndex > appliedIndex {
		r.watchJobs(lastJobIndex, isLocking || lastJobIndex > appliedIndex)
	}
}

// observeJobProposal takes an encoded command that the leader has appended at index. A job of one part ends in its commit.
func (r *replica) observeJobProposal(data []byte, index base.LogIndex) {
	switch operation := command.GetJobOperation(data); operation {
	case 0:
	case command.JobCommit:
		var decoded command.Command
		r.watchJobs(index, command.DecodeCommand(data, &decoded) == nil && decoded.Job.PartCount > 1)
	default:
		r.watchJobs(index, operation.MayLock())
	}
}

func isJobEntry(entry raft.Entry) bool {
	return entry.Kind == raft.EntryNormal && command.GetJobOperation(entry.Data) != 0
}

// observeJobEntries takes committed entries that are in the apply queue.
func (r *replica) observeJobEntries(entries []raft.Entry) {
	r.partition.installer.ObserveJobEntry(r.partition.now)
	for _, entry := range entries {
		if !isJobEntry(entry) {
			continue
		}
		mayRunStep := command.GetJobOperation(entry.Data).MayRunStep()
		r.lastJobIndex, r.partition.archive.mayHaveInstalledParts = entry.Index, true
		if r.watchJobs(entry.Index, mayRunStep); mayRunStep && r.leadership != nil {
			r.leadership.lastStepIndex = entry.Index
		}
	}
	if r.leadership != nil {
		r.getApplyQueue().addBarrier(nil, r.partition.jobs.AdvanceJobs)
	}
}
