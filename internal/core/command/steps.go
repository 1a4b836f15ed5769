package command

import (
	"bytes"
	"iter"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/topology"
)

// The first byte of an encoded Command that has only Steps is stepsFormat with these flags. It exists from version.V5 on.
const (
	stepsFormat = 56
	// expiringStepsFlag is set if a part has a write with an Expiry, and largeStepsFlag if IsLarge holds for a part.
	expiringStepsFlag = 1
	largeStepsFlag    = 2
)

// StepsHeaderSize is the size of the data of an entry before its first step.
const StepsHeaderSize = 1

// MaxReportedPartCount is the number of shards up to which a Result lists the Parts of a transaction.
const MaxReportedPartCount = 64

// UpdateStepsHeader precedes the appending of a step to entry, which is empty before its first step. part is the encoded Command
// that the step prepares, if any.
func UpdateStepsHeader(entry, part []byte) []byte {
	if len(entry) == 0 {
		entry = append(entry, stepsFormat)
	}
	if len(part) > 0 && NeedsStamp(part) {
		entry[0] |= expiringStepsFlag
	}
	MarkLargePart(entry, part)
	return entry
}

// MarkLargePart makes IsLarge hold for an entry with steps if it holds for part, which one of them prepares or writes.
func MarkLargePart(entry, part []byte) {
	if len(part) > 0 && IsLarge(part) {
		entry[0] |= largeStepsFlag
	}
}

// HasSteps reports whether data is an encoded Command with Steps.
func HasSteps(data []byte) bool {
	_, data = cutStamp(data)
	return hasStepsFormat(data, 0)
}

// hasStepsFormat reports whether data starts with stepsFormat and at least requiredFlags.
func hasStepsFormat(data []byte, requiredFlags byte) bool {
	return len(data) > 0 && data[0]&^(expiringStepsFlag|largeStepsFlag) == stepsFormat && data[0]&requiredFlags == requiredFlags
}

// StepResults is a *transaction.Results.
type StepResults interface{ CountSteps() int }

// IsMultiTag reports whether the keys of c have several tags. It compares tags and not shards, so that the result does not
// depend on the shard count.
func (c *Command) IsMultiTag() bool {
	if len(c.Writes) == 0 || len(c.Writes)+len(c.Conditions) == 1 {
		return false
	}
	tag := topology.GetRoutingKey(c.Writes[0].Key)
	for index := 1; index < len(c.Writes); index++ {
		if !bytes.Equal(topology.GetRoutingKey(c.Writes[index].Key), tag) {
			return true
		}
	}
	for _, condition := range c.Conditions {
		if !bytes.Equal(topology.GetRoutingKey(condition.Key), tag) {
			return true
		}
	}
	return false
}

// Part names the log entry with which one shard has prepared a multi-tag transaction.
type Part struct {
	Shard   base.ShardID
	Version base.Version
}

// Parts is a list of Part. As a string it is immutable and keeps Result comparable.
type Parts string

// MakeParts encodes parts.
func MakeParts(parts ...Part) Parts {
	data := make([]byte, 0, 64)
	for _, part := range parts {
		data = codec.AppendUvarint(codec.AppendUvarint(data, part.Shard), part.Version)
	}
	return Parts(data)
}

// IterateParts is the inverse of MakeParts.
func (p Parts) IterateParts() iter.Seq[Part] {
	return func(yield func(Part) bool) {
		for reader := codec.MakeReader([]byte(p)); reader.GetRemaining() > 0 && yield(readPart(&reader)); {
		}
	}
}

// CountParts returns the length of the list.
func (p Parts) CountParts() (count int) {
	for range p.IterateParts() {
		count++
	}
	return count
}

// FindVersion returns zero unless p has shard.
func (p Parts) FindVersion(shard base.ShardID) base.Version {
	for part := range p.IterateParts() {
		if part.Shard == shard {
			return part.Version
		}
	}
	return 0
}

// MakeCommitResult returns the Result of a multi-tag transaction that has committed with votes.
func MakeCommitResult(votes Parts) Result {
	if votes.CountParts() > MaxReportedPartCount {
		votes = ""
	}
	return Result{Status: StatusApplied, Parts: votes}
}

func readPart(reader *codec.Reader) Part {
	return Part{Shard: base.ShardID(reader.ReadBounded(math.MaxUint32)), Version: base.Version(reader.ReadUvarint())}
}

// ReadParts reads Parts that codec.AppendBytes wrote.
func ReadParts(reader *codec.Reader) Parts {
	data := reader.ReadBytes()
	partReader := codec.MakeReader(data)
	for partReader.GetRemaining() > 0 {
		readPart(&partReader)
	}
	if partReader.GetError() != nil {
		reader.Fail()
		return ""
	}
	return Parts(data)
}
