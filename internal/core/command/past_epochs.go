package command

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// A Rewind selects requests by their epochs, and `dr reconcile apply` gives a request a new one. So each request, receipt and revert
// that returns keeps the epochs that it had before, and a revert that returns compares those (journal/design/past-epochs.md).

// PastEpochs has the epoch of a request in each generation from which a promotion has dropped it, oldest first. A zero epoch is unknown.
// Generation zero stands for all those before the next element. Any value but the empty one needs version.V6.
type PastEpochs string

// UnknownPastEpochs starts those of a request that a reapplication of version.V5 or earlier has stored.
const UnknownPastEpochs PastEpochs = "\x00\x00"

// maxPastEpochCount bounds the elements of a PastEpochs. Each needs a further promotion.
const maxPastEpochCount = 64

func (p PastEpochs) iterateEpochs(yield func(base.Generation, base.Epoch) bool) {
	for reader := codec.MakeReader([]byte(p)); reader.GetRemaining() > 0; {
		if !yield(base.Generation(reader.ReadUvarint()), base.Epoch(reader.ReadUvarint())) {
			return
		}
	}
}

// AddEpoch returns p with a further element, unless p has one of generation or a later one.
func (p PastEpochs) AddEpoch(generation base.Generation, epoch base.Epoch) PastEpochs {
	count := 0
	for listed := range p.iterateEpochs {
		if count++; listed >= generation {
			return p
		}
	}
	if count >= maxPastEpochCount {
		p = UnknownPastEpochs
	}
	return PastEpochs(codec.AppendUvarint(codec.AppendUvarint([]byte(p), generation), epoch))
}

// GetFirstGeneration returns the generation that has first executed the request, or zero if that is unknown.
func (p PastEpochs) GetFirstGeneration() base.Generation {
	for generation := range p.iterateEpochs {
		return generation
	}
	return 0
}

// findEpoch returns zero and true if generation may have had the request, in an unknown epoch.
func (p PastEpochs) findEpoch(generation base.Generation) (_ base.Epoch, isFound bool) {
	isUnknown := false
	for listed, epoch := range p.iterateEpochs {
		if listed == generation {
			return epoch, true
		} else if listed > generation {
			return 0, isUnknown
		}
		isUnknown = listed == 0
	}
	return 0, false
}

// Precedes reports whether generation is known to have had p in an earlier epoch than other.
func (p PastEpochs) Precedes(other PastEpochs, generation base.Generation) bool {
	epoch, _ := p.findEpoch(generation)
	otherEpoch, _ := other.findEpoch(generation)
	return epoch != 0 && epoch < otherEpoch
}

// String returns the input of ParsePastEpochs.
func (p PastEpochs) String() string {
	if p == "" { // The loop would allocate for each line of an export.
		return ""
	}
	var text []byte
	for generation, epoch := range p.iterateEpochs {
		text = fmt.Appendf(text, ",%d:%d", generation, epoch)
	}
	return strings.TrimPrefix(string(text), ",")
}

// ParsePastEpochs takes elements of the form GENERATION:EPOCH, separated by commas.
func ParsePastEpochs(text string) (p PastEpochs, _ error) {
	for element := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == ',' }) {
		generationText, epochText, _ := strings.Cut(element, ":")
		generation, generationError := strconv.ParseUint(generationText, 10, 32)
		epoch, epochError := strconv.ParseUint(epochText, 10, 64)
		if generationError == nil && epochError == nil && base.Epoch(epoch) < base.MaxEpoch {
			p = p.AddEpoch(base.Generation(generation), base.Epoch(epoch))
		}
	}
	if p.String() != text {
		return "", fmt.Errorf("past epochs=%.64q, expected GENERATION:EPOCH elements with increasing generations and epochs below %d", text, base.MaxEpoch)
	}
	return p, nil
}

// ReadPastEpochs is the inverse of codec.AppendBytes.
func ReadPastEpochs(reader *codec.Reader) PastEpochs {
	encoded := reader.ReadBytes()
	elements := codec.MakeReader(encoded)
	for count := 0; count < maxPastEpochCount && elements.GetRemaining() > 0; count++ {
		elements.ReadBounded(math.MaxUint32)
		base.ReadEpoch(&elements)
	}
	if elements.Finish() != nil {
		reader.Fail()
		return ""
	}
	return PastEpochs(encoded)
}
