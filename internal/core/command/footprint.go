package command

// Footprint is an upper bound of what a log entry reads and changes in its shard. Its byte slices alias the entry.
type Footprint struct {
	// ReadKeys are those of conditions. The entry may also read its WrittenKeys, and a prepare locks both.
	ReadKeys, WrittenKeys [][]byte
	// UnlockedKeys are those whose locks end without a write.
	UnlockedKeys [][]byte
	// RecordedRequestIDs may get a result. The entry only reads, locks or unlocks OtherRequestIDs.
	RecordedRequestIDs, OtherRequestIDs [][]byte
	// ReadsShardState is set if the outcome also depends on state that belongs to no key or request ID: the progress of
	// an export, the tombstones or the records of transactions.
	ReadsShardState bool
	// IsUnbounded is set if the entry does not name its keys and request IDs, so it may touch any.
	IsUnbounded bool
}

// ComputeFootprint is unbounded for each kind of Command that it does not list. That includes Steps, which
// transaction.Step.ComputeFootprint refines, and a JobCommand that may run the stored parts of its job.
func (c *Command) ComputeFootprint() (footprint Footprint) {
	switch {
	case len(c.Writes)+len(c.Conditions)+len(c.RequestID) > 0:
		for index := range c.Conditions {
			footprint.ReadKeys = append(footprint.ReadKeys, c.Conditions[index].Key)
		}
		for index := range c.Writes {
			footprint.WrittenKeys = append(footprint.WrittenKeys, c.Writes[index].Key)
		}
		if len(c.RequestID) > 0 {
			footprint.RecordedRequestIDs = [][]byte{c.RequestID}
		}
	case c.IsExpiration:
		for _, due := range c.DueKeys {
			footprint.WrittenKeys = append(footprint.WrittenKeys, due.Key)
		}
	case c.ReplayOnly != nil:
		var wrapped Command
		footprint.IsUnbounded = DecodeCommand(c.ReplayOnly.Command, &wrapped) != nil
		footprint.OtherRequestIDs = wrapped.ComputeFootprint().RecordedRequestIDs
	case c.Imports != nil || c.IsRestoration:
		footprint.RecordedRequestIDs = listRequestIDs(c.Imports)
	case c.Reapplication != nil:
		return c.Reapplication.computeFootprint()
	case c.Job != nil && !c.Job.Operation.MayRunStep(), c.IsPromotionMarker, c.ReleasedGeneration != 0:
		// These change no key, and no request ID of the deduplication window.
	default:
		footprint.ReadsShardState, footprint.IsUnbounded = true, true
	}
	return footprint
}

func (r *Reapplication) computeFootprint() Footprint {
	footprint := Footprint{ReadsShardState: true}
	for index := range r.Writes {
		write := &r.Writes[index]
		if write.IsCondition || r.IsDryRun {
			footprint.ReadKeys = append(footprint.ReadKeys, write.Key)
		}
		if !r.IsDryRun && (!write.IsCondition || write.IsAbsent) {
			footprint.WrittenKeys = append(footprint.WrittenKeys, write.Key)
		}
	}
	if r.IsDryRun {
		footprint.OtherRequestIDs = listRequestIDs(r.Requests)
	} else {
		footprint.RecordedRequestIDs = listRequestIDs(r.Requests)
	}
	return footprint
}

func listRequestIDs(records []RequestRecord) (requestIDs [][]byte) {
	for index := range records {
		requestIDs = append(requestIDs, records[index].RequestID)
	}
	return requestIDs
}
