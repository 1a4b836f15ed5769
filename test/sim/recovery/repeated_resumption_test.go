package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/test/sim"
)

func init() { scripts["repeated-resumption"] = (*scenario).repeatResumptionWithoutMajority }

func TestRepeatedResumptionNeedsNoShardLeader(t *testing.T) {
	assert.Equal(t, 1, runChild(t, 1, "-script=repeated-resumption").Counts["repeated resumption"])
}

func (s *scenario) repeatResumptionWithoutMajority() {
	secondaryNodes := s.GetSiteNodes(s.getPrimarySite().GetOther())
	s.DestroySite(s.getPrimarySite())
	s.RunFor(4 * time.Second)
	s.requireSuccess(s.runCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"), nil)
	s.requireSuccess(s.runCommand("dr", "promote", "--operator=simulation", "--hold-writes"), nil)
	s.RunFor(4 * time.Second)
	s.requireSuccess(s.runCommand("dr", "resume-writes"), nil)
	for _, p := range secondaryNodes[1:] {
		p.Kill()
	}
	result := s.runCommand("dr", "resume-writes")
	for _, p := range secondaryNodes[1:] {
		p.Start()
	}
	s.requireSuccess(result, nil)
	s.counts["repeated resumption"]++
}
