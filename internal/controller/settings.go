package controller

import "github.com/puvela/twinkv/internal/core/topology"

// GetSettings returns the applied settings, which are zero before the controller has any state.
func (c *Controller) GetSettings() topology.Settings {
	if state := c.replica.GetState(); state != nil {
		return state.Settings
	}
	return topology.Settings{}
}
