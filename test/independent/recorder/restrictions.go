package recorder

import "sync/atomic"

// Restrictions let a fault driver narrow the workload. The zero value restricts nothing.
type Restrictions struct {
	site atomic.Value
}

// RestrictToSite sends all new requests by gRPC to the storage nodes of site, so that no client reports a state ID
// to the other site. The empty site ends the restriction.
func (r *Restrictions) RestrictToSite(site string) { r.site.Store(site) }

func (r *Restrictions) getSite() string {
	site, _ := r.site.Load().(string)
	return site
}
