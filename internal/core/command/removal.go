package command

import (
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// These are the first bytes of an encoded RemovalStep and of a release. They exist from version.V5 on.
const (
	removalStepFormat    = 36
	removalReleaseFormat = 37
	// pinReleaseFormat exists from version.V6 on.
	pinReleaseFormat = 38
)

// RemovalPhase is the progress of the removal of a consistent promotion in one shard (package removal).
type RemovalPhase uint8

const (
	// RemovalDone means that no removal is running.
	RemovalDone RemovalPhase = iota
	// RemovalStoring means that the shard is storing the removed writes, and has changed no key.
	RemovalStoring
	// RemovalUndoing means that the removed writes are stored, and some of them may be undone.
	RemovalUndoing
)

// RemovalStep is a bounded part of a removal, which the leader has planned from its history. It names values instead of
// containing them. Its fields take effect in their order.
type RemovalStep struct {
	// Part is nil in a step that stores nothing.
	Part *RemovalPart
	// Restorations return keys to their state at the consistent point.
	Restorations []KeyRestoration
	// DeletedTransactionRecords are the keys of intents, decisions and vote records.
	DeletedTransactionRecords [][]byte
	// RevertedCommitRecords are the keys of the history records whose intents and decisions return.
	RevertedCommitRecords [][]byte
	// DeletedRequests are request IDs, each after its period.
	DeletedRequests [][]byte
	// Phase is that of the removal after the step.
	Phase RemovalPhase
}

// RemovalPart is a consecutive part of the removed writes of a shard.
type RemovalPart struct {
	// Generation is the one that the promotion has started.
	Generation base.Generation
	// LastVersion is that of the last entry before the promotion.
	LastVersion base.Version
	// Index zero discards the parts of an earlier leader.
	Index int
	// Pieces are results of EncodeRemovalPiece without values.
	Pieces [][]byte
	// ReplacedEpochs has an element for each put in Pieces: the epoch that replaced its value, or zero for a current value.
	ReplacedEpochs []base.Epoch
}

// KeyRestoration gives Key the value that ReplacedEpoch has replaced. Epoch zero deletes Key.
type KeyRestoration struct {
	Key           []byte
	ReplacedEpoch base.Epoch
}

// AppendRemovalStep appends the encoding of a Command that has only step.
func AppendRemovalStep(buffer []byte, step *RemovalStep) []byte {
	buffer = codec.AppendBool(append(buffer, removalStepFormat, byte(step.Phase)), step.Part != nil)
	if part := step.Part; part != nil {
		buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, part.Generation), part.LastVersion), part.Index)
		buffer = codec.AppendUvarint(codec.AppendByteSlices(buffer, part.Pieces), len(part.ReplacedEpochs))
		for _, epoch := range part.ReplacedEpochs {
			buffer = codec.AppendUvarint(buffer, epoch)
		}
	}
	buffer = codec.AppendUvarint(buffer, len(step.Restorations))
	for _, restoration := range step.Restorations {
		buffer = codec.AppendUvarint(codec.AppendBytes(buffer, restoration.Key), restoration.ReplacedEpoch)
	}
	buffer = codec.AppendByteSlices(codec.AppendByteSlices(buffer, step.DeletedTransactionRecords), step.RevertedCommitRecords)
	return codec.AppendByteSlices(buffer, step.DeletedRequests)
}

func readRemovalStep(reader *codec.Reader) *RemovalStep {
	step := &RemovalStep{Phase: RemovalPhase(reader.ReadBounded(uint64(RemovalUndoing)))}
	if reader.ReadBool() {
		step.Part = &RemovalPart{
			Generation: readPositiveGeneration(reader), LastVersion: base.Version(reader.ReadUvarint()),
			Index: int(reader.ReadBounded(math.MaxInt32)), Pieces: reader.ReadByteSlices(),
		}
		for range reader.ReadCount() {
			step.Part.ReplacedEpochs = append(step.Part.ReplacedEpochs, base.ReadEpoch(reader))
		}
	}
	for range reader.ReadCount() {
		step.Restorations = append(step.Restorations, KeyRestoration{reader.ReadBytes(), base.ReadEpoch(reader)})
	}
	step.DeletedTransactionRecords, step.RevertedCommitRecords = reader.ReadByteSlices(), reader.ReadByteSlices()
	step.DeletedRequests = reader.ReadByteSlices()
	return step
}

// IsRemovalStep reports whether data is a result of AppendRemovalStep.
func IsRemovalStep(data []byte) bool { return len(data) > 0 && data[0] == removalStepFormat }

// IsRemovalCommand reports whether data is a result of AppendRemovalStep, AppendRemovalRelease or AppendPinRelease. Those change
// nothing that a later promotion could remove.
func IsRemovalCommand(data []byte) bool {
	return IsRemovalStep(data) || len(data) > 0 && (data[0] == removalReleaseFormat || data[0] == pinReleaseFormat)
}

// AppendRemovalRelease appends the encoding of a Command that has only ReleasedGeneration, which must not be zero.
func AppendRemovalRelease(buffer []byte, generation base.Generation) []byte {
	return codec.AppendUvarint(append(buffer, removalReleaseFormat), generation)
}

// AppendPinRelease is AppendRemovalRelease with ReleasesPin.
func AppendPinRelease(buffer []byte, generation base.Generation) []byte {
	return codec.AppendUvarint(append(buffer, pinReleaseFormat), generation)
}

func readPositiveGeneration(reader *codec.Reader) base.Generation {
	generation := base.Generation(reader.ReadBounded(math.MaxUint32))
	if generation == 0 {
		reader.Fail()
	}
	return generation
}

// isLongRemoval reports whether data is a large step, or an undo, whose size is unknown.
func isLongRemoval(data []byte) bool {
	const minLargeStepSize = 16 << 10
	_, isUndo := FindUndo(data)
	return isUndo || IsRemovalStep(data) && len(data) >= minLargeStepSize
}
