package command

import "github.com/puvela/twinkv/internal/core/base"

// StateReport is a client's statement that a Response of Generation carried StateID.
type StateReport struct {
	ClusterID  base.ClusterID
	Generation base.Generation
	StateID    base.StateID
	// Signature is the Response.StateSignature.
	Signature uint64
	// NeedsSignature is set by the server if the client's certificate requires one.
	NeedsSignature bool
}
