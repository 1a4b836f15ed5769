package config

import (
	"fmt"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/puvela/twinkv/internal/core/topology"
)

type clusterFile struct {
	Name         string       `toml:"name"`
	Sites        []string     `toml:"sites"`
	PrimarySite  string       `toml:"primary_site"`
	ShardCount   int          `toml:"shard_count"`
	ScatterWidth int          `toml:"scatter_width"`
	Settings     settingsFile `toml:"settings"`
	Security     securityFile `toml:"security,omitempty"`
	Arbiter      *arbiterFile `toml:"arbiter,omitempty"`
	Controllers  []nodeFile   `toml:"controller"`
	Nodes        []nodeFile   `toml:"node"`
}

type settingsFile struct {
	MaxWriteStall     string `toml:"max_write_stall"`
	AsyncAfter        string `toml:"async_after"`
	RecoverAfter      string `toml:"recover_after"`
	ClockMargin       string `toml:"clock_margin"`
	RepairAfter       string `toml:"repair_after"`
	HistoryRetention  string `toml:"history_retention"`
	LinkMegabits      int64  `toml:"link_mbit"`
	LinkBudgetPercent int    `toml:"link_budget_percent"`
	AsyncPolicy       string `toml:"async_policy,omitempty"`
}

type securityFile struct {
	CertificateDirectory string `toml:"certificate_directory,omitempty"`
	Identity             string `toml:"identity,omitempty"`
	AllowPlaintext       bool   `toml:"allow_plaintext,omitempty"`
}

type nodeFile struct {
	ID               int    `toml:"id"`
	Name             string `toml:"name"`
	Site             string `toml:"site"`
	Rack             string `toml:"rack,omitempty"`
	DataDirectory    string `toml:"data_directory"`
	Peer             string `toml:"peer_address"`
	Stream           string `toml:"stream_address,omitempty"`
	GRPC             string `toml:"grpc_address,omitempty"`
	HTTP             string `toml:"http_address"`
	CrossSitePeer    string `toml:"cross_site_peer_address,omitempty"`
	CrossSiteStream  string `toml:"cross_site_stream_address,omitempty"`
	CacheSize        string `toml:"cache_size,omitempty"`
	MaxArchiveSize   string `toml:"max_archive_size,omitempty"`
	ShutdownDelay    string `toml:"shutdown_delay,omitempty"`
	ApplyWorkerCount int    `toml:"apply_worker_count,omitempty"`
}

// Encode returns the content of a cluster file in directory. Paths inside directory are relative.
func (c *Cluster) Encode(directory string) ([]byte, error) {
	file := clusterFile{
		Name: c.Name, Sites: c.SiteNames[:], PrimarySite: c.SiteNames[c.PrimarySite],
		ShardCount: c.ShardCount, ScatterWidth: c.ScatterWidth,
		Settings: settingsFile{
			MaxWriteStall:     c.Settings.MaxWriteStall.String(),
			AsyncAfter:        c.Settings.AsyncAfter.String(),
			RecoverAfter:      c.Settings.RecoverAfter.String(),
			ClockMargin:       c.Settings.ClockMargin.String(),
			RepairAfter:       c.Settings.RepairAfter.String(),
			HistoryRetention:  c.Settings.HistoryRetention.String(),
			LinkMegabits:      c.Settings.LinkBitsPerSecond / BitsPerMegabit,
			LinkBudgetPercent: c.Settings.LinkBudgetPercent,
		},
		Security: makeSecurityFile(c.Security, directory),
	}
	file.Arbiter = makeArbiterFile(c.Arbiter, c.Settings.ArbiterName, directory)
	if c.Settings.AsyncPolicy == topology.AsyncManual {
		file.Settings.AsyncPolicy = string(topology.AsyncManual)
	}
	for _, node := range c.Nodes {
		entry := nodeFile{
			ID: int(node.ID), Name: node.Name, Site: c.SiteNames[node.Site], Rack: node.Rack,
			DataDirectory: makeRelativePath(directory, node.DataDirectory),
			Peer:          node.Addresses.Peer, Stream: node.Addresses.Stream, GRPC: node.Addresses.GRPC, HTTP: node.Addresses.HTTP,
			CrossSitePeer: node.Addresses.CrossSitePeer, CrossSiteStream: node.Addresses.CrossSiteStream,
		}
		if node.Role == topology.RoleController {
			file.Controllers = append(file.Controllers, entry)
			continue
		}
		entry.CacheSize, entry.ApplyWorkerCount = formatSize(node.CacheSize), node.ApplyWorkerCount
		if node.MaxArchiveSize != 0 {
			entry.MaxArchiveSize = formatSize(node.MaxArchiveSize)
		}
		if node.ShutdownDelay != 0 && node.ShutdownDelay != DefaultShutdownDelay { // Earlier releases refuse the key.
			entry.ShutdownDelay = node.ShutdownDelay.String()
		}
		file.Nodes = append(file.Nodes, entry)
	}
	return toml.Marshal(file)
}

// EncodeClient returns the content of a client file in directory. Paths inside directory are relative.
func EncodeClient(c *Client, directory string) ([]byte, error) {
	file := struct {
		Endpoints []string     `toml:"endpoints,multiline"`
		Security  securityFile `toml:"security,omitempty"`
	}{c.Endpoints, makeSecurityFile(c.Security, directory)}
	if c.Security.CertificateDirectory != "" {
		file.Security.Identity = c.Identity
	}
	return toml.Marshal(file)
}

func makeSecurityFile(security Security, directory string) securityFile {
	return securityFile{
		CertificateDirectory: makeRelativePath(directory, security.CertificateDirectory),
		AllowPlaintext:       security.AllowPlaintext,
	}
}

func makeRelativePath(directory, path string) string {
	if relative, err := filepath.Rel(directory, path); err == nil && path != "" && filepath.IsLocal(relative) {
		return relative
	}
	return path
}

func formatSize(size int64) string {
	if size%(1<<20) == 0 {
		return fmt.Sprintf("%dMiB", size>>20)
	}
	return fmt.Sprintf("%dB", size)
}
