package feed

import (
	"testing"

	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestMain(m *testing.M) { simtest.RunTests(m) }
