package config

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// namePattern keeps names usable as file names, command arguments and certificate subjects.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

const nameRule = "must be 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit"

// ValidateName checks the name of a cluster, site, rack, process or client identity.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return errors.New(nameRule)
	}
	return nil
}

// BitsPerMegabit converts the link_mbit key to Settings.LinkBitsPerSecond.
const BitsPerMegabit = 1_000_000

// Load reads and validates the cluster file at path. Mistakes are reported as an *Error.
func Load(path string) (*Cluster, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	return Parse(path, content)
}

// Parse validates content as the cluster file at path, against which relative paths are resolved.
func Parse(path string, content []byte) (*Cluster, error) {
	root, err := parseDocument(path, content)
	if err != nil {
		return nil, err
	}
	return readCluster(root)
}

func readCluster(root *table) (*Cluster, error) {
	root.requireKeys("name", "sites", "primary_site")
	cluster := &Cluster{Name: readName(root, "name", "")}
	readSiteNames(root, cluster)
	cluster.PrimarySite = readSite(root, "primary_site", cluster)
	cluster.ShardCount = root.readInteger("shard_count", DefaultShardCount, 1, MaxShardCount)
	cluster.ScatterWidth = root.readInteger("scatter_width", DefaultScatterWidth, 1, 64)
	cluster.Settings = readSettings(root.readTable("settings"))
	cluster.Security = readSecurity(root.readTable("security"))
	readNodes(root, cluster)
	root.reportUnknownKeys()
	if err := root.document.getError(); err != nil {
		return nil, err
	}
	return cluster, nil
}

func readName(t *table, key, defaultValue string) string {
	name := t.readString(key, "")
	if name == "" {
		return defaultValue
	}
	if err := ValidateName(name); err != nil {
		t.reportMistake(key, "%v", err)
	}
	return name
}

func readSiteNames(root *table, cluster *Cluster) {
	names := root.readStrings("sites")
	switch {
	case len(names) != base.SiteCount || names[0] == names[1]:
		root.reportMistake("sites", `expected exactly two different names, such as ["east", "west"]`)
	case !namePattern.MatchString(names[0]) || !namePattern.MatchString(names[1]):
		root.reportMistake("sites", "each name %s", nameRule)
	default:
		cluster.SiteNames = [base.SiteCount]string(names)
	}
}

func hasSites(cluster *Cluster) bool { return cluster.SiteNames[0] != "" }

func readSite(t *table, key string, cluster *Cluster) base.SiteID {
	site, found := cluster.FindSite(t.readString(key, ""))
	if !found && hasSites(cluster) {
		t.reportMistake(key, "expected %q or %q", cluster.SiteNames[0], cluster.SiteNames[1])
	}
	return site
}

func readSettings(t *table) topology.Settings {
	defaults := topology.MakeDefaultSettings()
	settings := topology.Settings{
		MaxWriteStall:     t.readDuration("max_write_stall", defaults.MaxWriteStall),
		AsyncAfter:        t.readDuration("async_after", defaults.AsyncAfter),
		RecoverAfter:      t.readDuration("recover_after", defaults.RecoverAfter),
		ClockMargin:       t.readDuration("clock_margin", defaults.ClockMargin),
		RepairAfter:       t.readDuration("repair_after", defaults.RepairAfter),
		LinkBitsPerSecond: BitsPerMegabit * int64(t.readInteger("link_mbit", int(defaults.LinkBitsPerSecond/BitsPerMegabit), 1, 10_000_000)),
		LinkBudgetPercent: t.readInteger("link_budget_percent", defaults.LinkBudgetPercent, 1, 100),
	}
	if settings.AsyncAfter < topology.MinAsyncAfter {
		t.reportMistake("async_after", "must be at least %s", topology.MinAsyncAfter)
	}
	requireShorter(t, "async_after", settings.AsyncAfter, "max_write_stall", settings.MaxWriteStall)
	requireShorter(t, "clock_margin", settings.ClockMargin, "async_after", settings.AsyncAfter)
	t.reportUnknownKeys()
	return settings
}

// requireShorter reports the key that the file sets if shorter is not less than longer.
func requireShorter(t *table, shorterKey string, shorter time.Duration, longerKey string, longer time.Duration) {
	switch {
	case shorter < longer || t.hasMistake(shorterKey) || t.hasMistake(longerKey):
	case t.hasKey(shorterKey):
		t.reportMistake(shorterKey, "must be less than %s (%s)", longerKey, longer)
	default:
		t.reportMistake(longerKey, "must be greater than %s (%s)", shorterKey, shorter)
	}
}

func readSecurity(t *table) Security {
	security := Security{
		CertificateDirectory: t.readPath("certificate_directory", ""),
		AllowPlaintext:       t.readBool("allow_plaintext"),
	}
	if security.CertificateDirectory != "" && security.AllowPlaintext {
		t.reportMistake("allow_plaintext", "contradicts certificate_directory; set only one of them")
	}
	t.reportUnknownKeys()
	return security
}
