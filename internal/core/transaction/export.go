package transaction

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// ListExportedWrites returns the writes and conditions of i with version. Its additions have no sums.
func (i *Intent) ListExportedWrites(version base.Version) []command.ExportedWrite {
	writes := (&command.Command{Conditions: i.Conditions, Writes: i.Writes}).ListExportedWrites(version)
	for index := range writes {
		writes[index].Expiry = i.Stamp.ResolveExpiry(writes[index].Expiry)
		_, writes[index].HadTTL = slices.BinarySearch(i.ExpiringCounterIndexes, index)
	}
	return writes
}

// ExportUnwritten returns i as an exported transaction at version, which ends its log.
func (i *Intent) ExportUnwritten(shard base.ShardID, version base.Version) (*command.Reapplication, error) {
	exported := &command.Reapplication{Version: version, Writes: i.ListExportedWrites(version)}
	exported.IsCommand, exported.Epoch = true, i.Epoch
	exported.Part = command.ExportedPart{
		Attempt: command.Attempt(i.Attempt), VoteVersion: i.Version, VoteStep: i.Position.StepIndex, WriteStep: command.UnwrittenStep,
		Fingerprint: i.Fingerprint,
	}
	if shard == i.Attempt.Home {
		exported.Part.PartCount = len(i.Participants) + 1
	}
	if len(i.RequestID) > 0 {
		exported.Requests = []command.RequestRecord{{RequestID: i.RequestID, Fingerprint: i.Fingerprint}}
	}
	if len(i.Reapplication) > 0 {
		header, err := command.DecodeReapplication(i.Reapplication)
		if err != nil {
			return nil, err
		}
		exported.SetOrigin(header)
		exported.Requests = header.Requests
		command.SetOriginalPosition(exported.Writes, header.OriginalPosition)
	}
	for index := range exported.Requests {
		exported.Requests[index].Result = command.Result{Status: command.StatusApplied, Version: version}
	}
	return exported, nil
}

// Export returns the part that c has written in shard as an exported transaction.
func (c *Commit) Export(shard base.ShardID) (*command.Reapplication, error) {
	exported, err := c.Intent.ExportUnwritten(shard, c.Version)
	if err == nil {
		exported.Epoch, exported.Part.CommitEpoch, exported.Part.WriteStep = c.Epoch, c.CommitEpoch, c.Position.StepIndex
	}
	return exported, err
}
