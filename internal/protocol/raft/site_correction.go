package raft

import "github.com/puvela/twinkv/internal/core/base"

// CorrectSites replaces the site of each member by the result of getSite, in memory only. A site affects no majority, so
// the replicas need not agree on it. The leader's next configuration entry stores the correction.
func (g *Group) CorrectSites(getSite func(Member) base.SiteID) {
	for i := range g.configs {
		record := &g.configs[i]
		for index, member := range record.config.Members {
			if site := getSite(member); site != member.Site {
				record.config, record.hasCorrectedSite = record.config.Clone(), true
				record.config.Members[index].Site = site
			}
		}
	}
	latest := g.configs[len(g.configs)-1].config
	if latest == g.latestConfig {
		return
	}
	g.latestConfig = latest
	if g.role == RoleLeader {
		g.rebuildPeers()
	}
}

// HasUnsavedSiteCorrection reports whether the entry of the latest configuration has a site that CorrectSites replaced.
func (g *Group) HasUnsavedSiteCorrection() bool { return g.configs[len(g.configs)-1].hasCorrectedSite }
