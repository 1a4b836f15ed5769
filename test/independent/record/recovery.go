package record

// The values of RecoveryStep.Kind.
const (
	// StepWrite is a transaction, which was repeated until it had an acknowledgment or a final Code.
	StepWrite = "write"
	// StepRead is a scan of all keys of the history.
	StepRead = "read"
	// StepSavepoint names the current state for the next StepRewind or StepPromotion.
	StepSavepoint = "savepoint"
	// StepRewind is a "revert" or a "restore" to the savepoint.
	StepRewind = "rewind"
	// StepPromotion is a promotion of a site that was separated since the savepoint.
	StepPromotion = "promotion"
	// StepApply is "dr reconcile apply" with all exports. RequestIDs are those of the open conflicts afterwards.
	StepApply = "apply"
	// StepResolve is "dr conflicts resolve" with --apply for RequestIDs, and with --discard for the other conflicts.
	StepResolve = "resolve"
	// StepForcedRecovery is "dr recover" for nodes of the primary site, while the secondary replicas were intact.
	StepForcedRecovery = "forced-recovery"
	// StepSalvage is "salvage --confirm-loss" after no replica could read DamagedKeys.
	StepSalvage = "salvage"
)

// The values of Event.Detail in an EventRecoveryHistory.
const (
	PromiseConflicts      = "conflicts"
	PromiseForcedRecovery = "forced-recovery"
	PromiseRewind         = "restore-and-revert"
	PromiseSalvage        = "salvage"
)

// CodePartlyReverted answers the retry of a write whose key a salvage has dropped.
const CodePartlyReverted = "partly_reverted"

// RecoveryStep is one step of a sequential client and an operator on keys of their own. The steps determine each answer.
type RecoveryStep struct {
	Kind string `json:"kind"`

	// These fields belong to StepWrite. Version is zero for a transaction with several tags.
	RequestID string          `json:"request_id,omitempty"`
	Writes    []RecoveryWrite `json:"writes,omitempty"`
	Code      string          `json:"code,omitempty"`
	Version   uint64          `json:"version,omitempty"`
	Shard     uint32          `json:"shard,omitempty"`
	BothSites bool            `json:"both_sites,omitempty"`
	Replayed  bool            `json:"replayed,omitempty"`

	// Items belong to StepRead.
	Items map[string]RecoveryItem `json:"items,omitempty"`
	// RequestIDs belong to StepApply and StepResolve.
	RequestIDs []string `json:"request_ids,omitempty"`
	// Prefix belongs to StepRewind.
	Prefix string `json:"prefix,omitempty"`
	// Report belongs to StepForcedRecovery.
	Report *ForcedRecovery `json:"report,omitempty"`
	// DamagedKeys and LostKeys, which the command has listed, belong to StepSalvage.
	DamagedKeys []string `json:"damaged_keys,omitempty"`
	LostKeys    []string `json:"lost_keys,omitempty"`
}

// RecoveryWrite deletes Key, adds a nonzero Amount to it, or puts Value.
type RecoveryWrite struct {
	Key    string `json:"key"`
	Value  string `json:"value,omitempty"`
	Amount int64  `json:"amount,omitempty"`
	Delete bool   `json:"delete,omitempty"`
}

// RecoveryItem is a key that a StepRead returned.
type RecoveryItem struct {
	Value   string `json:"value"`
	Version uint64 `json:"version"`
}

// ForcedRecovery is the output of "dr recover -o json".
type ForcedRecovery struct {
	Verdict string        `json:"verdict"`
	Shards  []ForcedShard `json:"shards"`
	// ExpectedVerdict is empty if the documentation allows both verdicts.
	ExpectedVerdict string `json:"expected_verdict,omitempty"`
}

// ForcedShard is a shard that continues without its writes above LastRetainedVersion.
type ForcedShard struct {
	Shard               uint32 `json:"shard"`
	LastRetainedVersion uint64 `json:"last_retained_version"`
}
