package config

import (
	"fmt"
	"os"
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/tomltable"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/clientfile"
)

// BitsPerMegabit converts the link_mbit key to Settings.LinkBitsPerSecond.
const BitsPerMegabit = 1_000_000

// Load reads and validates the cluster file at path. Diagnostics are reported as an *Error.
func Load(path string) (*Cluster, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	return Parse(path, content)
}

// Parse validates content as the cluster file at path, against which relative paths are resolved.
func Parse(path string, content []byte) (*Cluster, error) {
	root, err := tomltable.ParseDocument(path, content)
	if err != nil {
		return nil, err
	}
	return readCluster(root)
}

func readCluster(root *tomltable.Table) (*Cluster, error) {
	root.RequireKeys("name", "sites", "primary_site")
	cluster := &Cluster{Name: root.ReadName("name", "")}
	readSiteNames(root, cluster)
	cluster.PrimarySite = readSite(root, "primary_site", cluster)
	cluster.ShardCount = root.ReadInteger("shard_count", DefaultShardCount, 1, MaxShardCount)
	cluster.ScatterWidth = root.ReadInteger("scatter_width", DefaultScatterWidth, 1, 64)
	cluster.Settings = readSettings(root.ReadTable("settings"))
	cluster.Security = clientfile.ReadSecurity(root.ReadTable("security"))
	readNodes(root, cluster)
	root.ReportUnknownKeys()
	if err := root.GetError(); err != nil {
		return nil, err
	}
	return cluster, nil
}

func readSiteNames(root *tomltable.Table, cluster *Cluster) {
	names := root.ReadStrings("sites")
	switch {
	case len(names) != base.SiteCount || names[0] == names[1]:
		root.ReportError("sites", `expected exactly two different names, such as ["east", "west"]`)
	case tomltable.ValidateName(names[0]) != nil || tomltable.ValidateName(names[1]) != nil:
		root.ReportError("sites", "each name %s", tomltable.NameRule)
	default:
		cluster.SiteNames = [base.SiteCount]string(names)
	}
}

func hasSites(cluster *Cluster) bool { return cluster.SiteNames[0] != "" }

func readSite(t *tomltable.Table, key string, cluster *Cluster) base.SiteID {
	site, found := cluster.FindSite(t.ReadString(key, ""))
	if !found && hasSites(cluster) {
		t.ReportError(key, "expected %q or %q", cluster.SiteNames[0], cluster.SiteNames[1])
	}
	return site
}

func readSettings(t *tomltable.Table) topology.Settings {
	defaults := topology.MakeDefaultSettings()
	settings := topology.Settings{
		MaxWriteStall:     t.ReadDuration("max_write_stall", defaults.MaxWriteStall),
		AsyncAfter:        t.ReadDuration("async_after", defaults.AsyncAfter),
		RecoverAfter:      t.ReadDuration("recover_after", defaults.RecoverAfter),
		ClockMargin:       t.ReadDuration("clock_margin", defaults.ClockMargin),
		RepairAfter:       t.ReadDuration("repair_after", defaults.RepairAfter),
		HistoryRetention:  t.ReadDuration("history_retention", defaults.HistoryRetention),
		LinkBitsPerSecond: BitsPerMegabit * int64(t.ReadInteger("link_mbit", int(defaults.LinkBitsPerSecond/BitsPerMegabit), 1, 10_000_000)),
		LinkBudgetPercent: t.ReadInteger("link_budget_percent", defaults.LinkBudgetPercent, 1, 100),
	}
	settings.AsyncPolicy = topology.AsyncPolicy(t.ReadString("async_policy", string(defaults.AsyncPolicy)))
	if !settings.AsyncPolicy.IsValid() {
		t.ReportError("async_policy", `expected "automatic" or "manual"`)
	}
	if settings.AsyncAfter < topology.MinAsyncAfter {
		t.ReportError("async_after", "must be at least %s", topology.MinAsyncAfter)
	}
	if settings.HistoryRetention < topology.MinHistoryRetention || settings.HistoryRetention > topology.MaxHistoryRetention {
		t.ReportError("history_retention", "must be from %s to %s", topology.MinHistoryRetention, topology.MaxHistoryRetention)
	}
	requireAtMost(t, "max_write_stall", settings.MaxWriteStall, controlpb.MaxSettingsDuration)
	requireAtMost(t, "recover_after", settings.RecoverAfter, controlpb.MaxSettingsDelay)
	requireAtMost(t, "repair_after", settings.RepairAfter, controlpb.MaxSettingsDelay)
	requireShorter(t, "async_after", settings.AsyncAfter, "max_write_stall", settings.MaxWriteStall)
	requireShorter(t, "clock_margin", settings.ClockMargin, "async_after", settings.AsyncAfter)
	t.ReportUnknownKeys()
	return settings
}

func requireAtMost(t *tomltable.Table, key string, value, maximum time.Duration) {
	if value > maximum {
		t.ReportError(key, "must be at most %s", maximum)
	}
}

// requireShorter reports the key that the file sets if shorter is not less than longer, in the controller's milliseconds.
func requireShorter(t *tomltable.Table, shorterKey string, shorter time.Duration, longerKey string, longer time.Duration) {
	switch {
	case shorter.Milliseconds() < longer.Milliseconds() || t.HasError(shorterKey) || t.HasError(longerKey):
	case t.HasKey(shorterKey):
		t.ReportError(shorterKey, "must be less than %s (%s)", longerKey, longer)
	default:
		t.ReportError(longerKey, "must be greater than %s (%s)", shorterKey, shorter)
	}
}
