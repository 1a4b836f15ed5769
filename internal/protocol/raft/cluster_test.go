package raft

import (
	"fmt"
	"math"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// replicaNames maps a replica's node ID, less one, to its name. A and B start as the primary voters, S as
// the secondary voter and L as the learner. X and Y start empty, in the primary and the secondary site.
const replicaNames = "ABSLXY"

var replicaSites = []base.SiteID{0, 0, 1, 1, 0, 1}

func makeTestID(index int) base.ReplicaID {
	return base.MakeReplicaID(base.MakeStoreID(base.NodeID(index+1), 1), uint32(index+1))
}

func getName(id base.ReplicaID) string {
	if id == 0 {
		return "-"
	}
	return replicaNames[id.GetNode()-1 : id.GetNode()]
}

func makeBootstrapMeta() ImageMeta {
	config := &Config{NextSerial: 5}
	for i := range 4 {
		config.Members = append(config.Members, Member{ID: makeTestID(i), Site: replicaSites[i], Voter: i < 3})
	}
	return ImageMeta{EntryID: EntryID{Index: 1, Term: 1}, Config: config}
}

// testCluster is one group with a simulated network and disks. It checks safety after every input.
type testCluster struct {
	t        require.TestingT
	replicas []*testReplica
	network  []Message
	leaders  map[base.Term]base.ReplicaID
	// committed[i] is the committed entry at index i, and committedTerms[i] a term at which it was known.
	committed      []Entry
	committedTerms []base.Term
	// recordEvent receives a description of each delivered message and confirmed read, if it is set.
	recordEvent        func(format string, arguments ...any)
	confirmedReadCount int
}

type testReplica struct {
	cluster *testCluster
	id      base.ReplicaID
	group   *Group
	stateID base.StateID
	// isIsolated drops the replica's traffic, and isSuspected makes the others' IsReachable false.
	isIsolated, isSuspected bool
	durable                 InitialState
	unsyncedWrites          []func()
	heldMessages            []Message
	needsCatchUp            bool
	// readFloors maps a read context to the cluster's commit index at the request.
	readFloors map[uint64]base.LogIndex
}

func newTestCluster(t require.TestingT, stateID base.StateID) *testCluster {
	c := &testCluster{
		t: t, leaders: map[base.Term]base.ReplicaID{},
		committed: []Entry{{}, {Index: 1, Term: 1}}, committedTerms: []base.Term{0, 1},
	}
	for i := range replicaNames {
		replica := &testReplica{cluster: c, id: makeTestID(i), stateID: stateID}
		if i < 4 {
			replica.durable.Applied = makeBootstrapMeta()
		}
		c.replicas = append(c.replicas, replica)
		replica.restart()
	}
	return c
}

func (c *testCluster) getReplica(id base.ReplicaID) *testReplica { return c.replicas[id.GetNode()-1] }

func (c *testCluster) getCommitIndex() base.LogIndex { return base.LogIndex(len(c.committed) - 1) }

func (r *testReplica) GetStateID() base.StateID { return r.stateID }

func (r *testReplica) HasBacklog(base.ReplicaID) bool { return false }

func (r *testReplica) IsReachable(id base.ReplicaID) bool {
	return !r.cluster.getReplica(id).isSuspected
}

// copyMessage passes a message through the codec, so every test also covers the wire format.
func (r *testReplica) copyMessage(message *Message) (decoded Message) {
	reader := codec.MakeReader(AppendMessage(nil, message))
	ReadMessage(&reader, &decoded)
	require.NoError(r.cluster.t, reader.Finish())
	return decoded
}

func (r *testReplica) SendMessage(message *Message) {
	if !r.isIsolated {
		r.cluster.network = append(r.cluster.network, r.copyMessage(message))
	}
}

func (r *testReplica) SendMessageAfterSync(message *Message) {
	r.heldMessages = append(r.heldMessages, r.copyMessage(message))
}

func (r *testReplica) SaveHardState(state HardState) {
	r.unsyncedWrites = append(r.unsyncedWrites, func() { r.durable.HardState = state })
}

func (r *testReplica) SaveEntries(previous EntryID, entries []Entry) {
	entries = slices.Clone(entries)
	r.unsyncedWrites = append(r.unsyncedWrites, func() { r.durable.ReplayEntries(previous, entries) })
}

func (r *testReplica) RequestCatchUp() { r.needsCatchUp = true }

func (r *testReplica) ConfirmRead(context uint64, index base.LogIndex) {
	for requested, floor := range r.readFloors {
		if requested <= context {
			for _, omitted := range r.cluster.committed[min(index, floor)+1 : floor+1] {
				require.Equal(r.cluster.t, EntryNoop, omitted.Kind, "read index is stale")
			}
			delete(r.readFloors, requested)
			r.cluster.confirmedReadCount++
		}
	}
	if r.cluster.recordEvent != nil {
		r.cluster.recordEvent("%s confirms read context=%d index=%d", getName(r.id), context, index)
	}
}

// restart drops the unsynced writes.
func (r *testReplica) restart() {
	r.unsyncedWrites, r.heldMessages, r.needsCatchUp, r.readFloors = nil, nil, false, map[uint64]base.LogIndex{}
	state := r.durable
	state.Entries = slices.Clone(state.Entries)
	r.group = NewGroup(r.id, r, state)
}

// runInput passes an input to the group, flushes it and checks the result.
func (r *testReplica) runInput(input func()) {
	wasLeader, config := r.group.role == RoleLeader, r.group.GetConfig()
	input()
	r.group.Flush()
	r.checkLog()
	r.checkCommits(wasLeader, config)
	r.checkLeadership()
}

func (r *testReplica) syncWrites(count int) {
	for _, write := range r.unsyncedWrites[:count] {
		write()
	}
	r.unsyncedWrites = r.unsyncedWrites[count:]
}

func (r *testReplica) syncDisk() {
	r.syncWrites(len(r.unsyncedWrites))
	held := r.heldMessages
	r.heldMessages = nil
	for i := range held {
		if held[i].To == r.id {
			r.runInput(func() { r.group.Step(&held[i]) })
		} else {
			r.SendMessage(&held[i])
		}
	}
}

func (r *testReplica) requestRead() (err error) {
	r.runInput(func() {
		var context uint64
		if context, err = r.group.RequestRead(); err == nil {
			r.readFloors[context] = r.cluster.getCommitIndex()
		}
	})
	return err
}

// compactLog applies the committed entries and drops them from memory.
func (r *testReplica) compactLog() {
	r.group.TakeCommitted(math.MaxInt)
	r.group.Compact(math.MaxUint64)
}

// pullEntries appends at most maxCount entries that source knows to be committed, after index from.
func (r *testReplica) pullEntries(source *testReplica, from base.LogIndex, maxCount int) (err error) {
	through := min(source.group.GetCommitIndex(), from+base.LogIndex(maxCount))
	if from > through {
		return nil
	}
	committed := r.cluster.committed
	r.runInput(func() {
		err = r.group.AppendCommitted(source.group.GetTerm(), source.group.GetRetainIndex(), committed[from].GetID(), committed[from+1:through+1])
	})
	return err
}

func (r *testReplica) pullImage(source *testReplica) {
	source.group.TakeCommitted(math.MaxInt)
	meta := source.group.GetAppliedMeta()
	if meta.IsLogOnly && !r.group.IsLogOnly() {
		return
	}
	meta.IsLogOnly = meta.IsLogOnly || r.group.IsLogOnly() && r.group.GetCommitIndex() == 0
	if r.group.role != RoleLeader && meta.Config != nil && meta.Index >= r.group.GetCommitIndex() {
		r.durable.Applied = meta
		r.runInput(func() { r.group.InstallImage(source.group.GetTerm(), meta) })
	}
}

func (r *testReplica) catchUp(source *testReplica) {
	if len(r.group.GetConfig().Members) == 0 {
		r.pullImage(source)
	} else {
		require.NoError(r.cluster.t, r.pullEntries(source, r.group.GetCommitIndex(), math.MaxInt32))
	}
	r.needsCatchUp = false
	r.runInput(r.group.FinishCatchUp)
}

func (c *testCluster) deliverMessage(message Message) {
	replica := c.getReplica(message.To)
	if replica.isIsolated {
		return
	}
	if c.recordEvent != nil {
		c.recordEvent("%s", describeMessage(&message))
	}
	replica.runInput(func() { replica.group.Step(&message) })
}

func (c *testCluster) deliverMessages() {
	messages := c.network
	c.network = nil
	for _, message := range messages {
		c.deliverMessage(message)
	}
}

// runUntilIdle syncs and delivers until no output is pending.
func (c *testCluster) runUntilIdle() {
	for range 1000 {
		for _, replica := range c.replicas {
			replica.syncDisk()
		}
		if len(c.network) == 0 && !slices.ContainsFunc(c.replicas, func(r *testReplica) bool { return len(r.heldMessages) > 0 }) {
			return
		}
		c.deliverMessages()
	}
	require.Fail(c.t, "messages do not stop")
}

// checkLog compares the configuration, marker and size that the group maintains with its log.
func (r *testReplica) checkLog() {
	meta := r.group.GetAppliedMeta()
	entries := r.group.GetEntries(meta.Index+1, math.MaxUint64, math.MaxInt)
	for i := range entries {
		meta.Advance(&entries[i])
	}
	marker, _ := r.group.GetMarker()
	r.expect(marker == meta.Marker, "marker differs from the log")
	r.expect(meta.Config == nil || slices.Equal(meta.Config.Members, r.group.GetConfig().Members), "configuration differs from the log")
	r.expect(r.group.GetLogSize() == sumDataSize(r.group.log.entries), "log size is wrong")
	r.expect(r.group.GetRetainIndex() <= r.cluster.getCommitIndex()+1 || r.group.role == RoleLeader, "retain index is uncommitted")
}

func (r *testReplica) expect(condition bool, description string) {
	if !condition {
		require.Fail(r.cluster.t, description, describeGroup(r.group))
	}
}

// checkCommits verifies that replicas agree on committed entries, and that each new one is on enough disks.
func (r *testReplica) checkCommits(wasLeader bool, config *Config) {
	c, group := r.cluster, r.group
	if group.GetCommitIndex() > c.getCommitIndex() {
		r.expect(wasLeader, "a follower committed first")
		id := group.log.getID(group.GetCommitIndex())
		holds := func(member Member) bool { return c.getReplica(member.ID).holdsDurably(id) }
		isTwoSite := r.stateID%3 == 1 || r.stateID != 0 && group.marker >= r.stateID
		r.expect(isCommittedBy(config, holds, isTwoSite), "committed entry is not on enough disks")
		for _, entry := range group.log.getRange(c.getCommitIndex(), id.Index) {
			c.committed, c.committedTerms = append(c.committed, entry), append(c.committedTerms, group.GetTerm())
		}
	}
	for index := group.log.previous.Index; index <= group.GetCommitIndex(); index++ {
		r.expect(group.log.getID(index) == c.committed[index].GetID(), "committed entries differ")
		if index > group.log.previous.Index {
			r.expect(slices.Equal(group.log.getRange(index-1, index)[0].Data, c.committed[index].Data), "committed data differs")
		}
	}
}

func (r *testReplica) holdsDurably(id EntryID) bool {
	log := entryLog{previous: r.durable.Previous, entries: r.durable.Entries}
	return r.durable.Applied.Index >= id.Index || log.hasEntry(id)
}

// checkLeadership verifies election safety and leader completeness.
func (r *testReplica) checkLeadership() {
	c, term := r.cluster, r.group.GetTerm()
	if r.group.role != RoleLeader {
		return
	}
	r.expect(c.leaders[term] == 0 || c.leaders[term] == r.id, "term has two leaders")
	c.leaders[term] = r.id
	for index := r.group.GetFirstIndex(); index <= c.getCommitIndex(); index++ {
		r.expect(c.committedTerms[index] > term || r.group.log.hasEntry(c.committed[index].GetID()), "leader lacks a committed entry")
	}
}

// isCommittedBy states the commit rule for one entry by counting its holders.
func isCommittedBy(config *Config, holds func(Member) bool, isTwoSite bool) bool {
	var voterCount, voterHolderCount, outgoingCount, outgoingHolderCount int
	sites := map[base.SiteID]bool{}
	for _, member := range config.Members {
		holderCount := 0
		if holds(member) && (member.Voter || member.OutgoingVoter) {
			holderCount = 1
			if !member.LogOnly {
				sites[member.Site] = true
			}
		}
		if member.Voter {
			voterCount, voterHolderCount = voterCount+1, voterHolderCount+holderCount
		}
		if member.OutgoingVoter {
			outgoingCount, outgoingHolderCount = outgoingCount+1, outgoingHolderCount+holderCount
		}
	}
	return voterHolderCount > voterCount/2 && (outgoingCount == 0 || outgoingHolderCount > outgoingCount/2) && (!isTwoSite || len(sites) == 2)
}

func describeMessage(message *Message) string {
	text := fmt.Sprintf("%s->%s %s term=%d", getName(message.From), getName(message.To), message.Type, message.Term)
	for _, field := range []struct {
		name  string
		value uint64
	}{
		{"index", uint64(message.Index)}, {"log-term", uint64(message.LogTerm)}, {"commit", uint64(message.Commit)},
		{"retain", uint64(message.Retain)}, {"context", message.Context}, {"entries", uint64(len(message.Entries))},
	} {
		if field.value != 0 {
			text += fmt.Sprintf(" %s=%d", field.name, field.value)
		}
	}
	if message.Reject {
		text += " reject"
	}
	return text
}

func describeGroup(group *Group) string {
	var voters, outgoing, learners string
	for _, member := range group.GetConfig().Members {
		if member.Voter {
			voters += getName(member.ID)
		}
		if member.OutgoingVoter {
			outgoing += getName(member.ID)
		}
		if member.IsLearner() {
			learners += getName(member.ID)
		}
	}
	if outgoing != "" {
		voters += " outgoing=" + outgoing
	}
	last := group.GetLastID()
	return fmt.Sprintf("%s %s term=%d leader=%s last=%d/%d commit=%d retain=%d voters=%s learners=%s", getName(group.GetID()),
		group.GetRole(), group.GetTerm(), getName(group.GetLeader()), last.Index, last.Term, group.GetCommitIndex(), group.GetRetainIndex(), voters, learners)
}
