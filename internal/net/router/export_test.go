package router

// GetPendingSize returns the bytes of unfinished Calls.
func (r *Router) GetPendingSize() int64 { return r.pendingSize.Load() }
