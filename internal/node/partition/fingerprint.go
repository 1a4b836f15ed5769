package partition

import "github.com/puvela/twinkv/internal/storage/offline"

// ComputeFingerprint returns what an export of this store would record.
func (p *Partition) ComputeFingerprint() offline.Fingerprint {
	fingerprint := offline.MakeFingerprint(p.identity.Store)
	for r := range p.iterateReplicas {
		fingerprint.AddLog(r.shard, r.group.GetLastID())
	}
	return fingerprint
}
