package recovery

import (
	"time"

	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/test/sim"
)

func (s *scenario) damageRequestIDs() {
	s.RunFor(time.Second) // The followers apply the last entries.
	for _, p := range s.SelectProcesses(func(p *sim.Process) bool { return p.GetGroup(0) != nil }) {
		p.Storage.State.DamageRange(engine.KeyRange{Start: []byte("r"), End: []byte("s")})
		p.Storage.State.StartScrub()
		if err := p.Storage.State.GetEngine().Flush(); err != nil {
			s.Failf("flush %s: %v", p, err)
		}
	}
}
