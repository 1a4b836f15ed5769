package staging

import "github.com/puvela/twinkv/internal/core/command"

// The installation of a part copies its items to records. Those keep their space, while that of the part is freed later.
const (
	// A sender ends a part at about typicalPartSize bytes or at maxPartItemCount items, each of at least minItemSize bytes.
	typicalPartSize  = 256 << 10
	maxPartItemCount = 1000
	minItemSize      = 8
	// itemOverhead exceeds the growth of an item in the index. A key with a ttl has a second record.
	itemOverhead, expiringItemOverhead = 32, 96
	// installAmplification bounds the bytes that a flush writes for each byte of a part. The history repeats each key.
	installAmplification = 4
)

// EstimateGrowth returns the disk space that an active job will finally take in addition to that of its parts.
func (j *Job) EstimateGrowth() int64 {
	overhead := int64(itemOverhead)
	if j.HasExpiry {
		overhead = expiringItemOverhead
	}
	// A part from before a restart or an image counts with the most items that it can have.
	growth := j.growthSize + int64(j.PartCount-j.countedPartCount)*min(j.getMeanPartSize()/minItemSize, maxPartItemCount)*overhead
	if j.Phase == PhaseInstalling {
		growth -= growth / int64(j.PartCount) * int64(j.Cursor)
	}
	return growth
}

// countGrowth adds the items of an encoded part. It omits a malformed one, which the validation rejects.
func (j *Job) countGrowth(encoded []byte) {
	addWrite := func(write *command.Write) {
		if write.Expiry.IsSet() {
			j.growthSize += expiringItemOverhead + int64(len(write.Key))
		} else {
			j.growthSize += itemOverhead
		}
	}
	j.countedPartCount++
	if j.Kind == command.JobRewind {
		if part, err := command.DecodeRewindPart(encoded); err == nil {
			j.growthSize += int64(len(part.Requests)) * itemOverhead
			for index := range part.Writes {
				addWrite(&part.Writes[index].Write)
			}
		}
	} else if part, err := command.DecodeReapplication(encoded); err == nil {
		j.growthSize += int64(len(part.Requests)) * itemOverhead
		for index := range part.Writes {
			addWrite(&part.Writes[index].Write)
		}
	}
}

func (j *Job) getMeanPartSize() int64 { return j.Size / int64(max(j.PartCount, 1)) }

// EstimateInstallCost returns the disk space that c, a commit or a step, needs until its part is freed. t may precede the staging.
func (t *Table) EstimateInstallCost(c *command.JobCommand) int64 {
	job, _ := t.FindJob(c.ID)
	partSize := max(job.getMeanPartSize(), typicalPartSize)
	if job.Phase != PhaseStaging || job.matchesParts(c) {
		partSize = min(partSize, job.Size)
	}
	return installAmplification * partSize
}
