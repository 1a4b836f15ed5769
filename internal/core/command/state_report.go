package command

import "github.com/puvela/twinkv/internal/core/base"

// StateReport is a client's statement that a Response of Generation carried StateID.
type StateReport struct {
	ClusterID  base.ClusterID
	Generation base.Generation
	StateID    base.StateID
}
