package reconcile

import (
	"cmp"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// An export has each part of a multi-tag transaction at the position at which its shard wrote it. A run of apply joins them.

// minCommitPageCount is the number of commits from which a commitPage ends with an epoch.
const minCommitPageCount = 4096

// commitPage has the unexported commits of a shard through lastIndex.
type commitPage struct {
	commits   []transaction.Commit
	lastIndex base.LogIndex
}

// exportSteps exports the parts that the applied entry after the cursor has written, and its rejections if the export lists those.
func (r openReplica) exportSteps(entry *raft.Entry) error {
	steps, err := decodeSteps(entry)
	if err != nil {
		return err
	}
	template := r.makeTemplate(entry)
	var writes, rejections []Write
	for _, step := range steps {
		if step.Outcome == transaction.OutcomeCommit && entry.Index > r.commits.lastIndex {
			if r.commits, err = r.readCommits(entry.Index, template.Rules.Epoch); err != nil {
				return err
			}
		}
		if step.Rejection != nil && len(step.Rejection.RequestID) > 0 && r.listsRejections && r.partial == nil {
			rejection := Write{RequestID: step.Rejection.RequestID, Time: template.Time, Committed: template.Committed}
			rejection.Version, rejection.Rules.IsRejection = template.Transaction, true
			rejections = append(rejections, rejection)
		}
	}
	for page := &r.commits; len(page.commits) > 0 && page.commits[0].Position.Index <= entry.Index; page.commits = page.commits[1:] {
		part, err := page.commits[0].Export(r.shard)
		if err != nil {
			return err
		}
		if page.commits[0].Position.Index == entry.Index {
			writes = append(writes, listPartWrites(part, template)...)
		}
	}
	if len(writes)+len(rejections) == 0 {
		return nil
	}
	if !r.isCovered && entry.Index > r.commitIndex && r.partial == nil {
		r.partial = &PartialShardError{r.shard, computeVersion(r.cursor.EntryID), ErrCommitUnproven}
	}
	return cmp.Or(r.emitPending(), r.emitWrites(append(writes, rejections...), entry.GetID()))
}

func decodeSteps(entry *raft.Entry) ([]transaction.Step, error) {
	var decoded command.Command
	if err := command.DecodeCommand(entry.Data, &decoded); err != nil {
		return nil, err
	}
	return transaction.DecodeSteps(decoded.Steps, nil)
}

func (t *shardTask) makeTemplate(entry *raft.Entry) Write {
	template := Write{Transaction: computeVersion(entry.GetID()), Time: convertEntryTime(entry.Time), Committed: entry.Index <= t.commitIndex}
	template.Rules.Epoch = max(t.cursor.Epoch, entry.Epoch)
	return template
}

// readCommits starts at the entry with firstIndex, which has epoch or a later one.
func (r openReplica) readCommits(firstIndex base.LogIndex, epoch base.Epoch) (page commitPage, _ error) {
	if epoch == 0 {
		return page, fmt.Errorf("%w: index=%d has no epoch", kv.ErrHistoryExpired, firstIndex)
	}
	image, err := r.state.OpenView(r.shard)
	if err != nil {
		return page, err
	}
	defer image.Close()
	page.lastIndex = image.GetMeta().Index
	for commit, err := range image.IterateCommits(epoch) {
		if err != nil {
			return commitPage{}, err
		}
		if count := len(page.commits); count >= minCommitPageCount && commit.Epoch > page.commits[count-1].Epoch {
			page.lastIndex = commit.Position.Index - 1
			break
		}
		if commit.Position.Index >= firstIndex {
			page.commits = append(page.commits, commit)
		}
	}
	return page, nil
}

// listPartWrites returns the lines of part, with the other fields of template.
func listPartWrites(part *command.Reapplication, template Write) (writes []Write) {
	template.Rules = part.ReapplicationRules
	partWrites := part.Writes
	if len(partWrites) == 0 { // The transaction would otherwise lack a part.
		partWrites = []command.ExportedWrite{{Version: part.Version}}
	}
	for index, write := range partWrites {
		next := template
		if next.ExportedWrite = write; index == 0 && len(part.Requests) > 0 {
			next.RequestID, next.Fingerprint, next.PastEpochs = part.Requests[0].RequestID, part.Requests[0].Fingerprint, part.Requests[0].PastEpochs
		}
		writes = append(writes, next)
	}
	return writes
}

// listPrepares exports the parts of an entry whose effect is unknown. Any of them may have committed.
func (t *shardTask) listPrepares(entry *raft.Entry) error {
	steps, err := decodeSteps(entry)
	template := t.makeTemplate(entry)
	for index := 0; index < len(steps) && err == nil; index++ {
		if steps[index].Kind != transaction.StepPrepare {
			continue
		}
		intent, err := transaction.NewIntent(steps[index].Attempt, &steps[index].Prepare)
		if err != nil {
			return err
		}
		intent.Vote, intent.Position.StepIndex = transaction.Vote{Version: template.Transaction, Epoch: template.Rules.Epoch}, index
		if err := t.emitIntent(intent, entry.GetID(), template); err != nil {
			return err
		}
	}
	return err
}

// emitIntent exports a part that is unwritten at the entry end.
func (t *shardTask) emitIntent(intent *transaction.Intent, end raft.EntryID, template Write) error {
	part, err := intent.ExportUnwritten(t.shard, computeVersion(end))
	if err != nil {
		return err
	}
	return t.emitWrites(listPartWrites(part, template), end)
}
