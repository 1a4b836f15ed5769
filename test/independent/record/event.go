package record

import "slices"

// The kinds of Event that the checker interprets. It only counts the others.
const (
	// EventSitesSeparated: throughout the Interval, no message passed from the primary site to the secondary, or none back.
	EventSitesSeparated = "sites-separated"
	// EventNoMajority: throughout the Interval, Shards (all, if empty) had no majority of running, connected voters.
	EventNoMajority = "no-majority"
	// EventBareMajority: throughout the Interval, Shards had a majority only with their third voter.
	EventBareMajority = "bare-majority"
	// EventWritesBlocked: throughout the Interval, writes were held, or the sites were separated and async was blocked.
	EventWritesBlocked = "writes-blocked"
	// EventSecondaryIntact: throughout the Interval, every node of the secondary site ran on its current disk.
	EventSecondaryIntact = "secondary-intact"
	// EventAccident: an operator's action, which Detail describes, endangered a needed disk or a majority.
	EventAccident = "accident"
	// EventFalseEvidence: "dr fence" got evidence that a client or a node could refute.
	EventFalseEvidence = "false-evidence"
	// EventFinalReport: "dr report" printed Promotion after the disks of the old site had returned.
	EventFinalReport = "final-report"
	// EventRestoration: "dr reconcile apply" put back all exports of Generation, with writes held since the promotion.
	EventRestoration = "restoration"
	// EventRejoin: the old site rejoined on its old disks.
	EventRejoin = "rejoin"
	// EventUnresponsive: during the Interval, Nodes (any, if empty) may have held connections without serving them.
	EventUnresponsive = "unresponsive"
	// EventSwitchover: an operator exchanged the roles of the sites within the Interval.
	EventSwitchover = "switchover"
	// EventPromotion: "dr promote" ran within the Interval.
	EventPromotion = "promotion"
	// EventExport: "dr reconcile" read all disks that the Generation's primary site had.
	EventExport = "export"
	// EventModeLimit: the faults within the Interval permit AsyncSwitches. Detail names their scenario.
	EventModeLimit = "mode-limit"
	// EventPlannedOperation: the only disturbance within the Interval was the restart, upgrade or switchover in Detail.
	EventPlannedOperation = "planned-operation"
	// EventForcedRecovery: "dr recover" ran within the Interval, and every shard had learned of it by the end.
	EventForcedRecovery = "forced-recovery"
	// EventFeedInterruption: a forced recovery or a salvage ran within the Interval, and each consumer had a later cursor by the end.
	EventFeedInterruption = "feed-interruption"
	// EventRecoveryHistory: Steps ran in order. Detail is the promise that they test.
	EventRecoveryHistory = "recovery-history"
	// EventFailure: the driver itself saw a broken promise, which Detail describes.
	EventFailure = "failure"
)

// Event is a fact that only the injector of faults knows.
type Event struct {
	Interval
	Kind      string     `json:"kind"`
	Detail    string     `json:"detail,omitempty"`
	Shards    []uint32   `json:"shards,omitempty"`
	Promotion *Promotion `json:"promotion,omitempty"`
	Nodes     []string   `json:"nodes,omitempty"`
	// IsOneWay marks an EventSitesSeparated in which one direction may have delivered messages.
	IsOneWay bool `json:"is_one_way,omitempty"`
	// IsRefused belongs to EventAccident and EventFalseEvidence.
	IsRefused bool `json:"is_refused,omitempty"`
	// In an EventRejoin, TransferredBytes crossed the link, and the old disks had at least UnchangedBytes
	// of incompressible values that were still current.
	TransferredBytes int64 `json:"transferred_bytes,omitempty"`
	UnchangedBytes   int64 `json:"unchanged_bytes,omitempty"`
	// Generation is the fenced generation of an EventExport or an EventRestoration.
	Generation     uint32          `json:"generation,omitempty"`
	ExportedWrites []ExportedWrite `json:"exported_writes,omitempty"`
	// AsyncSwitches belongs to EventModeLimit.
	AsyncSwitches CountRange `json:"async_switches,omitzero"`
	// Steps belong to EventRecoveryHistory.
	Steps []RecoveryStep `json:"steps,omitempty"`
}

// CountRange includes both of its ends.
type CountRange struct {
	Min int `json:"min"`
	Max int `json:"max"`
}

// AffectsShard reports whether Shards is empty or contains shard.
func (e *Event) AffectsShard(shard uint32) bool {
	return len(e.Shards) == 0 || slices.Contains(e.Shards, shard)
}

// Promotion is the output of "dr promote -o json", and what the driver knows about its circumstances.
type Promotion struct {
	// FencedAt is a time after which the old primary site answered no request.
	FencedAt int64 `json:"fenced_at"`
	// ExpectedVerdict is empty if the documentation allows both verdicts.
	ExpectedVerdict string `json:"expected_verdict,omitempty"`
	// ExpectedBasis is empty if the documentation allows both.
	ExpectedBasis string `json:"expected_basis,omitempty"`
	// MustBeConsistent is set if the documentation requires Consistent.
	MustBeConsistent bool `json:"must_be_consistent,omitempty"`
	// MayHaveUnusedState is set if true evidence leaves room for a later state that no client received.
	MayHaveUnusedState bool `json:"may_have_unused_state,omitempty"`
	// HasFalseEvidence is set if the operator's evidence was false, and nothing could refute it at the fence.
	HasFalseEvidence bool `json:"has_false_evidence,omitempty"`
	// HasConfirmedLoss is set if "dr promote" got --confirm-data-loss, without which it may split no transaction.
	HasConfirmedLoss bool `json:"has_confirmed_loss,omitempty"`

	Verdict                 string   `json:"verdict"`
	LastStateID             uint64   `json:"last_state_id"`
	LastMode                string   `json:"last_mode"`
	PossiblyMissingStateIDs []uint64 `json:"possibly_missing_state_ids"`
	Evidence                string   `json:"evidence"`
	Generation              uint32   `json:"generation"`
	StateID                 uint64   `json:"state_id"`
	MissingNodes            []string `json:"missing_nodes"`
	RestartedNodes          []string `json:"restarted_nodes"`
	RolledBackNodes         []string `json:"rolled_back_nodes"`
	Basis                   string   `json:"basis"`
	Consistent              bool     `json:"consistent"`
	// Consistency explains Consistent.
	Consistency string          `json:"consistency"`
	Amendments  []Amendment     `json:"amendments"`
	Shards      []AffectedShard `json:"shards"`

	HighestAckedStateID uint64 `json:"highest_acked_state_id"`
	// LaterStatesPossiblyMissing adds every state ID above HighestAckedStateID to those of each shard.
	LaterStatesPossiblyMissing bool `json:"later_states_possibly_missing"`
	// HighestFencedSiteStateID is set if only the promoted site took part in the later states.
	HighestFencedSiteStateID uint64 `json:"highest_fenced_site_state_id"`
}

// The verdicts of a Promotion.
const (
	VerdictNoDataLoss       = "no-data-loss"
	VerdictPossibleDataLoss = "possible-data-loss"
)

// The values of Promotion.Basis.
const (
	BasisProven   = "proven"
	BasisAttested = "attested"
)

// Amendment is a correction of a Promotion.
type Amendment struct {
	Evidence string `json:"evidence"`
}

// AffectedShard is a shard that may have lost writes in a Promotion.
type AffectedShard struct {
	Shard                   uint32         `json:"shard"`
	RetainedVersions        []VersionRange `json:"retained_versions"`
	InexactRetainedVersions []VersionRange `json:"inexact_retained_versions,omitempty"`
	PossiblyMissingStateIDs []uint64       `json:"possibly_missing_state_ids"`
	RemovedVersions         *VersionRange  `json:"removed_versions,omitempty"`
	RemovedVersionGaps      []VersionRange `json:"removed_version_gaps,omitempty"`
	MissingMembers          []string       `json:"missing_members,omitempty"`
}

// VersionRange includes both of its ends.
type VersionRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// RetainsVersion reports whether the report claims that the write with version was retained.
func (s *AffectedShard) RetainsVersion(version uint64) bool {
	return slices.ContainsFunc(slices.Concat(s.RetainedVersions, s.InexactRetainedVersions), func(r VersionRange) bool { return r.containsVersion(version) })
}

// RemovesVersion reports whether the report claims that "dr promote --consistent" removed the write with version.
func (s *AffectedShard) RemovesVersion(version uint64) bool {
	return s.RemovedVersions != nil && s.RemovedVersions.containsVersion(version) &&
		!slices.ContainsFunc(s.RemovedVersionGaps, func(r VersionRange) bool { return r.containsVersion(version) })
}

func (r VersionRange) containsVersion(version uint64) bool {
	return r.First <= version && version <= r.Last
}

// ExportedWrite is one line of "dr reconcile".
type ExportedWrite struct {
	Key       string `json:"key"`
	Version   uint64 `json:"version"`
	RequestID string `json:"request_id"`
}
