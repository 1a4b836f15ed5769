package command

import (
	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// jobFormat is the first byte of an encoded Command that has only Job. It exists from version.V5 on. The JobOperation and
// JobCommand.HasExpiry follow in one byte each.
const jobFormat = 40

const (
	// MaxJobPartSize bounds JobCommand.Part.
	MaxJobPartSize = 2 * MaxRequestSize
	// MaxJobDescriptorSize bounds JobCommand.Descriptor, which is in the header of each chunk of an image.
	MaxJobDescriptorSize = 256
	// MaxJobPartCount bounds the parts of one job.
	MaxJobPartCount = 1 << 22
)

// JobID identifies a job, which is a change of one shard that spans several log entries. Package staging has the contract.
type JobID uint64

// JobKind selects the format of a job's parts, and the code that validates and installs them.
type JobKind uint8

const (
	// JobRewind is one shard of a restore or a revert. Each part is a RewindPart.
	JobRewind JobKind = iota + 1
	// JobReapplication is one exported transaction.
	JobReapplication
	// JobDecision has no parts. It is the outcome of the jobs of several shards, and exists only in DecisionShard.
	JobDecision
	// JobKindCount exceeds every JobKind.
	JobKindCount
)

// JobOperation selects what a JobCommand does. Repeating any of them is harmless.
type JobOperation uint8

const (
	// JobBegin creates the job from Kind, Prefix and Descriptor.
	JobBegin JobOperation = iota + 1
	// JobStage stores Part, if the job has exactly PartCount earlier ones.
	JobStage
	// JobCommit starts the validation, if the job has PartCount parts with Checksum. With DecisionEpoch, it instead starts
	// the installation of a prepared job.
	JobCommit
	// JobStep validates or installs the next part. Only the shard's leader sends it.
	JobStep
	// JobAbort deletes a job, unless that is running or installed.
	JobAbort
	// JobQuery returns the status, and restarts the timeout after which the leader aborts an uncommitted job.
	JobQuery
	// JobPrepare is a JobCommit whose job waits after its validation, for the outcome of Decision.
	JobPrepare
	// JobDecide commits the JobDecision that Decision names, and thereby all jobs that are prepared for it.
	JobDecide
)

// DecisionShard has each JobDecision. Its leader exchanges messages with every node that leads a shard.
const DecisionShard = CoordinatorShard

// Decision names a JobDecision. Version is that of its JobBegin, so a delayed JobBegin cannot revive an aborted one.
type Decision struct {
	ID      JobID
	Version base.Version
}

// AppendTo appends the encoding of d.
func (d Decision) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUint64(buffer, d.ID), d.Version)
}

// ReadDecision is the inverse of Decision.AppendTo.
func ReadDecision(reader *codec.Reader) Decision {
	return Decision{ID: JobID(reader.ReadUint64()), Version: base.Version(reader.ReadUvarint())}
}

// JobCommand is one operation on the job with ID.
type JobCommand struct {
	Operation JobOperation
	ID        JobID
	Kind      JobKind
	// Prefix starts each key that a JobRewind writes.
	Prefix []byte
	// Descriptor and Part have a format that only Kind defines.
	Descriptor, Part []byte
	PartCount        int
	// Checksum is the result of ExtendJobChecksum for all parts.
	Checksum uint64
	// HasExpiry must be set in a JobStage whose Part has an Expiry, and in the JobCommit of that job, which then gets a Stamp.
	HasExpiry bool
	Decision  Decision
	// DecisionEpoch is that of the JobDecide.
	DecisionEpoch base.Epoch
}

// ExtendJobChecksum returns the checksum of the parts with previous, followed by part. That of no parts is zero.
func ExtendJobChecksum(previous uint64, part []byte) uint64 {
	digest := xxhash.NewWithSeed(previous)
	_, _ = digest.Write(part)
	return digest.Sum64()
}

// JobWriter makes the commands that stage and commit the job with ID.
type JobWriter struct {
	ID        JobID
	partCount int
	checksum  uint64
	hasExpiry bool
}

// MakeStage returns the command for the next part.
func (w *JobWriter) MakeStage(part []byte, hasExpiry bool) *JobCommand {
	stage := &JobCommand{Operation: JobStage, ID: w.ID, Part: part, PartCount: w.partCount, HasExpiry: hasExpiry}
	w.partCount, w.checksum, w.hasExpiry = w.partCount+1, ExtendJobChecksum(w.checksum, part), w.hasExpiry || hasExpiry
	return stage
}

// MakeCommit returns the command that follows all results of MakeStage.
func (w *JobWriter) MakeCommit() *JobCommand {
	return &JobCommand{Operation: JobCommit, ID: w.ID, PartCount: w.partCount, Checksum: w.checksum, HasExpiry: w.hasExpiry}
}

// MakePrepare is MakeCommit for a job that depends on decision.
func (w *JobWriter) MakePrepare(decision Decision) *JobCommand {
	prepare := w.MakeCommit()
	prepare.Operation, prepare.Decision = JobPrepare, decision
	return prepare
}

// AppendJobCommand appends the encoding of a Command that has only c.
func AppendJobCommand(buffer []byte, c *JobCommand) []byte {
	buffer = codec.AppendUint64(codec.AppendBool(append(buffer, jobFormat, byte(c.Operation)), c.HasExpiry), c.ID)
	switch c.Operation {
	case JobBegin:
		return codec.AppendBytes(codec.AppendBytes(append(buffer, byte(c.Kind)), c.Prefix), c.Descriptor)
	case JobStage:
		return codec.AppendBytes(codec.AppendUvarint(buffer, c.PartCount), c.Part)
	case JobCommit:
		return codec.AppendUvarint(codec.AppendUint64(codec.AppendUvarint(buffer, c.PartCount), c.Checksum), c.DecisionEpoch)
	case JobPrepare:
		return c.Decision.AppendTo(codec.AppendUint64(codec.AppendUvarint(buffer, c.PartCount), c.Checksum))
	case JobDecide:
		return c.Decision.AppendTo(buffer)
	default:
		return buffer
	}
}

// readJobCommand decodes what follows jobFormat.
func readJobCommand(reader *codec.Reader) *JobCommand {
	c := &JobCommand{Operation: JobOperation(reader.ReadUint8()), HasExpiry: reader.ReadBool(), ID: JobID(reader.ReadUint64())}
	isValid := true
	switch c.Operation {
	case JobBegin:
		c.Kind, c.Prefix, c.Descriptor = JobKind(reader.ReadUint8()), reader.ReadBytes(), reader.ReadBytes()
		isValid = c.Kind != 0 && c.Kind < JobKindCount && len(c.Prefix) <= MaxKeySize && len(c.Descriptor) <= MaxJobDescriptorSize
	case JobStage:
		c.PartCount, c.Part = int(reader.ReadBounded(MaxJobPartCount-1)), reader.ReadBytes()
		isValid = len(c.Part) > 0 && len(c.Part) <= MaxJobPartSize
	case JobCommit:
		c.PartCount, c.Checksum, c.DecisionEpoch = int(reader.ReadBounded(MaxJobPartCount)), reader.ReadUint64(), base.ReadEpoch(reader)
	case JobPrepare:
		c.PartCount, c.Checksum, c.Decision = int(reader.ReadBounded(MaxJobPartCount)), reader.ReadUint64(), ReadDecision(reader)
		isValid = c.Decision.Version != 0
	case JobDecide:
		c.Decision = ReadDecision(reader)
	case JobStep, JobAbort, JobQuery:
	default:
		isValid = false
	}
	if !isValid {
		reader.Fail()
	}
	return c
}

// GetJobOperation returns the operation of an encoded Command with a Job, and zero for any other.
func GetJobOperation(data []byte) JobOperation {
	if _, data = cutStamp(data); len(data) < 2 || data[0] != jobFormat {
		return 0
	}
	return JobOperation(data[1])
}

// ParseJobID returns the ID of an encoded JobCommand, without decoding the rest.
func ParseJobID(data []byte) (_ JobID, isJobCommand bool) {
	const idOffset = 3 // The format, the operation and HasExpiry precede it.
	if _, data = cutStamp(data); len(data) < idOffset || data[0] != jobFormat {
		return 0, false
	}
	reader := codec.MakeReader(data[idOffset:])
	return JobID(reader.ReadUint64()), true
}

// MayLock reports whether a command with o can lock a shard.
func (o JobOperation) MayLock() bool { return o == JobCommit || o == JobPrepare }

// MayRunStep reports whether a command with o can validate or install a part.
func (o JobOperation) MayRunStep() bool { return o.MayLock() || o == JobStep }

func isCommitWithExpiry(data []byte) bool {
	return len(data) > 2 && data[0] == jobFormat && JobOperation(data[1]) == JobCommit && data[2] != 0
}
