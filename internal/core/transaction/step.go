package transaction

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// StepKind selects what a Step does.
type StepKind uint8

const (
	// StepPrepare has a Prepare.
	StepPrepare StepKind = iota + 1
	// StepDecide has an Outcome. It follows no StepPrepare of its attempt that is still to be appended to the home's log.
	StepDecide
	// StepResolve has OutcomeCommit or OutcomeAbort. It may be appended only after the StepDecide has committed.
	StepResolve
	// StepForget may be appended only if MayForgetDecision or MayForgetVoteRecord holds.
	StepForget
	// StepFence returns the vote of its attempt. Without one, the shard refuses every later StepPrepare of that home up to the
	// attempt's term.
	StepFence
	// StepInspect has an Inspection, and changes nothing. Its attempt has no other step.
	StepInspect
)

// Outcome is the end of an attempt.
type Outcome uint8

const (
	// OutcomeCommit requires the votes of all shards.
	OutcomeCommit Outcome = iota + 1
	// OutcomeAbort leaves the request ID free for another attempt.
	OutcomeAbort
	// OutcomeReject is OutcomeAbort, except that the home stores a Rejection as the result of the request ID.
	OutcomeReject
)

// RetryRule says how a shard treats an execution of the client's command that a restore or a revert may have removed.
type RetryRule uint8

const (
	// RetryByHome is the rule below version.V6. The home guesses the keys of the other shards.
	RetryByHome RetryRule = iota
	// RetryIfPresent lets the home answer with a success that its own keys have. If it remembers any other success, it answers
	// command.StatusPartlyReverted with the CommitEpoch of the last one, and the coordinator continues with RetryByEachShard.
	RetryIfPresent
	// RetryByEachShard executes the command again if no shard finds it in its own keys. Each shard reads all its receipts.
	RetryByEachShard
)

// retryRuleShift is the position of the RetryRule in the encoded StepKind.
const retryRuleShift = 6

// Step is one operation on one attempt. The fields that its Kind does not use are zero.
type Step struct {
	Kind    StepKind
	Attempt AttemptID
	// RetryRule belongs to a StepPrepare, a StepInspect and an OutcomeReject.
	RetryRule RetryRule
	// RequestID is that of the client's command, in a StepPrepare with RetryByEachShard.
	RequestID []byte
	Prepare   Prepare
	Outcome   Outcome
	// CommitEpoch is the highest epoch of any vote. It is set with OutcomeCommit.
	CommitEpoch base.Epoch
	// Votes lists all shards, starting with the home, in a StepDecide with OutcomeCommit.
	Votes command.Parts
	// Version is that of the shard's vote, in a StepResolve with OutcomeCommit. An Intent with another version aborts.
	Version base.Version
	// Rejection is set with OutcomeReject.
	Rejection *Rejection
	// Inspection is set in a StepInspect.
	Inspection *Inspection
}

// Prepare is the request for one shard's vote.
type Prepare struct {
	Priority Priority
	// Part is Part.Data.
	Part []byte
	// Fingerprint is that of the client's whole command. The other shards have it only if that has a request ID.
	Fingerprint uint64
	// Participants are the other shards. Only the home has them.
	Participants []base.ShardID
	// Reapplication is empty unless the attempt executes an exported transaction again. Package reapply defines it.
	Reapplication []byte
}

// Rejection is the failed condition or addition that ends a request.
type Rejection struct {
	RequestID   []byte
	Fingerprint uint64
	// FirstKey is that of the command's first write. It tells whether a restore or a revert has removed an earlier execution.
	FirstKey []byte
	// Result has the index of the failure in the client's whole command; see Part.TranslateRejection.
	Result command.Result
	// WasResent is set if a StepPrepare of the attempt was sent twice, so that another log may have a vote for it.
	WasResent bool
}

// AppendStep adds step to the data of a log entry, which is empty before its first step. The leader must pass the complete
// entry to command.AddStamp if command.NeedsStamp holds.
func AppendStep(entry []byte, step *Step) []byte {
	return step.AppendTo(command.UpdateStepsHeader(entry, step.Prepare.Part))
}

// DecodeSteps appends the steps of command.Command.Steps to steps. Their byte slices alias data.
func DecodeSteps(data []byte, steps []Step) ([]Step, error) {
	reader := codec.MakeReader(data)
	for reader.GetRemaining() > 0 {
		steps = append(steps, Step{})
		steps[len(steps)-1].ReadFrom(&reader)
	}
	return steps, reader.Finish()
}

// AppendTo appends the encoding of s, which also suits a message between shards.
func (s *Step) AppendTo(buffer []byte) []byte {
	buffer = s.Attempt.AppendTo(append(buffer, byte(s.Kind)|byte(s.RetryRule)<<retryRuleShift))
	switch s.Kind {
	case StepPrepare:
		if s.RetryRule == RetryByEachShard {
			buffer = codec.AppendBytes(buffer, s.RequestID)
		}
		return s.Prepare.appendTo(buffer)
	case StepDecide, StepResolve:
		return s.appendOutcome(buffer)
	case StepInspect:
		return s.Inspection.appendTo(buffer)
	default:
		return buffer
	}
}

func (s *Step) appendOutcome(buffer []byte) []byte {
	buffer = append(buffer, byte(s.Outcome))
	switch {
	case s.Outcome == OutcomeReject:
		r := s.Rejection
		buffer = codec.AppendUint64(codec.AppendBytes(buffer, r.RequestID), r.Fingerprint)
		return AppendRejectionResult(codec.AppendBool(codec.AppendBytes(buffer, r.FirstKey), r.WasResent), &r.Result)
	case s.Outcome == OutcomeAbort:
		return buffer
	case s.Kind == StepDecide:
		return codec.AppendBytes(codec.AppendUvarint(buffer, s.CommitEpoch), s.Votes)
	default:
		return codec.AppendUvarint(codec.AppendUvarint(buffer, s.CommitEpoch), s.Version)
	}
}

// ReadFrom is the inverse of AppendTo. The byte slices of s alias the data of reader. It does not decode Prepare.Part.
func (s *Step) ReadFrom(reader *codec.Reader) {
	first := reader.ReadUint8()
	if RetryRule(first>>retryRuleShift) > RetryByEachShard {
		reader.Fail()
	}
	*s = Step{Kind: StepKind(first & (1<<retryRuleShift - 1)), RetryRule: RetryRule(first >> retryRuleShift), Attempt: ReadAttemptID(reader)}
	switch s.Kind {
	case StepPrepare:
		if s.RetryRule == RetryByEachShard {
			s.RequestID = reader.ReadBytes()
		}
		s.Prepare = readPrepare(reader)
	case StepDecide, StepResolve:
		s.readOutcome(reader)
	case StepInspect:
		s.Inspection = readInspection(reader)
	case StepForget, StepFence:
	default:
		reader.Fail()
	}
}

func (s *Step) readOutcome(reader *codec.Reader) {
	switch s.Outcome = Outcome(reader.ReadUint8()); {
	case s.Outcome == OutcomeAbort:
	case s.Outcome == OutcomeReject && s.Kind == StepDecide:
		s.Rejection = &Rejection{
			RequestID: reader.ReadBytes(), Fingerprint: reader.ReadUint64(), FirstKey: reader.ReadBytes(),
			WasResent: reader.ReadBool(), Result: ReadRejectionResult(reader),
		}
		if len(s.Rejection.RequestID) > command.MaxRequestIDSize {
			reader.Fail()
		}
	case s.Outcome == OutcomeCommit && s.Kind == StepDecide:
		if s.CommitEpoch, s.Votes = base.ReadEpoch(reader), command.ReadParts(reader); s.Votes == "" {
			reader.Fail()
		}
	case s.Outcome == OutcomeCommit:
		s.CommitEpoch, s.Version = base.ReadEpoch(reader), base.Version(reader.ReadUvarint())
	default:
		reader.Fail()
	}
}

// appendHeader appends all fields but Part.
func (p *Prepare) appendHeader(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, p.Priority), p.Fingerprint), len(p.Participants))
	for _, shard := range p.Participants {
		buffer = codec.AppendUvarint(buffer, shard)
	}
	return codec.AppendUvarint(codec.AppendBytes(buffer, p.Reapplication), len(p.Part))
}

func (p *Prepare) appendTo(buffer []byte) []byte { return append(p.appendHeader(buffer), p.Part...) }

func readPrepare(reader *codec.Reader) Prepare {
	p := Prepare{Priority: Priority(reader.ReadUvarint()), Fingerprint: reader.ReadUvarint()}
	if count := reader.ReadCount(); count > 0 {
		p.Participants = make([]base.ShardID, count)
	}
	for index := range p.Participants {
		p.Participants[index] = readShard(reader)
	}
	if reapplication := reader.ReadBytes(); len(reapplication) > 0 {
		p.Reapplication = reapplication
	}
	if p.Part = reader.ReadBytes(); !command.IsClientCommand(p.Part) {
		reader.Fail()
	}
	return p
}

// AppendRejectionResult appends the encoding of the Result of a StatusRejected.
func AppendRejectionResult(buffer []byte, result *command.Result) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(result.Status)), result.FailedCondition)
	buffer = codec.AppendBytes(codec.AppendUvarint(buffer, result.Version), result.Counters)
	return codec.AppendUvarint(buffer, result.CommitEpoch)
}

// ReadRejectionResult is the inverse of AppendRejectionResult.
func ReadRejectionResult(reader *codec.Reader) command.Result {
	result := command.Result{
		Status: command.Status(reader.ReadUint8()), FailedCondition: int(reader.ReadBounded(command.MaxOperationCount - 1)),
		Version: base.Version(reader.ReadUvarint()), Counters: command.ReadCounters(reader), CommitEpoch: base.ReadEpoch(reader),
	}
	if result.Status == 0 || result.Status == command.StatusApplied {
		reader.Fail()
	}
	return result
}
