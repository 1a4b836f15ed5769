package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The original returns with a watermark that agrees with it, and its host does not reboot. One kind of process in the
// secondary site has seen the copy.
func TestPromotionDetectsOriginalOfClonedDisk(t *testing.T) {
	for name, listUninformed := range map[string]func(*Cluster) []*Process{
		"nodes": (*Cluster).GetControllers, "controllers": (*Cluster).GetNodes,
	} {
		t.Run(name, func(t *testing.T) {
			runPromotionSchedule(t, func(c *Cluster, _, _, s, _ *Process) {
				uninformed := slices.DeleteFunc(slices.Clone(listUninformed(c)), func(p *Process) bool { return p == s || p.Spec.Site == east })
				for _, p := range uninformed {
					p.Kill()
				}
				record := s.watermark
				s.CutPower()
				original := s.CopyDisk()
				s.Start()
				c.RunOperations(time.Minute, c.NewPut(0, 1))
				c.RunFor(500 * time.Millisecond)
				evidence := c.DestroySite(east)
				s.RestoreDisk(original)
				s.watermark = record
				c.RunFor(2 * maxRetransmissionTime)
				makeGroupStart(append(uninformed, s))()
				c.RunFor(2 * time.Second)
				report, _ := c.Promote(evidence)
				require.Equal(t, []string{s.Spec.Name}, report.RolledBackNodes)
			})
		})
	}
}
