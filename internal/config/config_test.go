package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/clientfile"
)

const samplePath = "/etc/twinkv/cluster.toml"

func readSample(tb testing.TB) string {
	content, err := os.ReadFile("testdata/cluster.toml")
	require.NoError(tb, err)
	return string(content)
}

func parseText(t *testing.T, text string) *Cluster {
	cluster, err := Parse(samplePath, []byte(text))
	require.NoError(t, err)
	return cluster
}

func listDiagnostics(t *testing.T, err error) []string {
	invalid, isInvalid := errors.AsType[*Error](err)
	require.True(t, isInvalid, "error=%v", err)
	var lines []string
	for _, diagnostic := range invalid.Diagnostics {
		lines = append(lines, diagnostic.String())
	}
	return lines
}

func TestParseSample(t *testing.T) {
	cluster := parseText(t, readSample(t))
	require.Equal(t, base.SiteID(1), cluster.PrimarySite)
	require.Equal(t, 20000, cluster.ShardCount)
	require.Equal(t, 3*time.Second, cluster.Settings.AsyncAfter)
	require.Equal(t, 10*time.Second, cluster.Settings.MaxWriteStall)
	require.Equal(t, int64(1_000_000_000), cluster.Settings.LinkBitsPerSecond)
	require.Equal(t, "/etc/twinkv/certs", cluster.Security.CertificateDirectory)
	require.Equal(t, Node{
		Node: topology.Node{
			ID: 1, Name: "east-1", Role: topology.RoleStorage, Rack: "r1", StoreSerial: 1,
			Addresses: topology.Addresses{Peer: "10.0.1.1:7403", Stream: "10.0.1.1:7402", GRPC: "10.0.1.1:7400", HTTP: "10.0.1.1:7401"},
		},
		DataDirectory: "/srv/twinkv/east-1", CacheSize: 8 << 30, ApplyWorkerCount: DefaultApplyWorkerCount, MaxArchiveSize: DefaultMaxArchiveSize,
		ShutdownDelay: DefaultShutdownDelay,
	}, cluster.Nodes[0])
	require.Equal(t, int64(512<<20), cluster.FindNode("west-2").CacheSize)
	require.Equal(t, "west-2", cluster.FindNode("west-2").Rack)
	require.Equal(t, []string{"10.0.2.1:7400", "10.0.1.1:7400", "[fd00::2]:7400", "10.0.1.2:7400"}, cluster.GetEndpoints())
}

func TestParseAcceptsEditorVariants(t *testing.T) {
	sample := readSample(t)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	require.NoError(t, err)
	for _, variant := range []string{strings.ReplaceAll(sample, "\n", "\r\n"), "\ufeff" + sample, strings.TrimSpace(sample), utf16} {
		require.Equal(t, parseText(t, sample), parseText(t, variant))
	}
}

func TestParseNamesEachDiagnostic(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{`shard_count`, `shard_cuont`, `shard_cuont = 20000: unknown key`},
		{`20000`, `"20000"`, `shard_count = "20000": expected an integer`},
		{`20000`, `0`, `shard_count = 0: must be between 1 and`},
		{`"3s"`, `3`, `settings.async_after = 3: expected a quoted duration with a unit`},
		{`"3s"`, `"3"`, `settings.async_after = "3": expected a quoted duration with a unit`},
		{`"3s"`, `3s`, `line 8 ("async_after = 3s"): invalid TOML`},
		{`"3s"`, `"900ms"`, `settings.async_after = "900ms": must be at least 1s`},
		{`"3s"`, `"10s"`, `settings.async_after = "10s": must be less than max_write_stall (10s)`},
		{`async_after = "3s"`, `max_write_stall = "2s"`, `settings.max_write_stall = "2s": must be greater than async_after (3.25s)`},
		{`"8GiB"`, `"8000000"`, `storage.cache_size = "8000000": expected a quoted size with a unit`},
		{`"8GiB"`, `"1,5GiB"`, `storage.cache_size = "1,5GiB": expected a quoted size`},
		{`name = "east-2"`, `name = "east-1"`, `node[#2].name = "east-1": duplicate of node[east-1].name`},
		{`name = "east-2"`, `name = "<b>"`, `node[#2].name = "<b>": must be 1 to 63 letters`},
		{`name = "east-2"`, `name = "east"`, `node[east].name = "east": is also the name of a site`},
		{`id = 2`, `id = 101`, `node[east-2].id = 101: duplicate of controller[east-c1].id`},
		{"id = 2\n", ``, `node[east-2].id: this key is required`},
		{`"10.0.1.2"`, `"10.0.1.1"`, `node[east-2].host = "10.0.1.1": duplicate of node[east-1].host (10.0.1.1:7403)`},
		{`"10.0.1.2"`, `"0.0.0.0"`, `node[east-2].host = "0.0.0.0": other processes dial this address`},
		{`"10.0.1.2"`, `"10.0.1.2:7400"`, `node[east-2].host = "10.0.1.2:7400": the host must be a DNS name or an IP address`},
		{`rack = "r2"`, `rack = "r1"`, `site[east].rack: all 2 storage nodes are in one rack`},
		{"west-2\"\nsite = \"west\"", "west-2\"\nsite = \"east\"", `site[west].node: the site has 1 [[node]] tables and needs at least 2`},
		{"west-2\"\nsite = \"west\"", "west-2\"\nsite = \"wset\"", `node[west-2].site = "wset": expected "east" or "west"`},
		{"c1\"\nsite = \"west\"", "c1\"\nsite = \"east\"", `site[west].controller: the site has no [[controller]] table`},
		{`["east", "west"]`, `["east"]`, `sites = ["east"]: expected exactly two different names`},
		{`certificate_directory = "certs"`, ``, `security.certificate_directory: required because 10.0.1.1:7413 is not a loopback address`},
		{`"certs"`, "\"certs\"\nallow_plaintext = true", `security.allow_plaintext = true: contradicts certificate_directory`},
	} {
		t.Run(test.expected, func(t *testing.T) {
			_, err := Parse(samplePath, []byte(strings.Replace(readSample(t), test.original, test.replacement, 1)))
			diagnostics := listDiagnostics(t, err)
			require.Len(t, diagnostics, 1)
			require.Contains(t, diagnostics[0], test.expected)
		})
	}
}

func TestParseReportsAllDiagnosticsAtOnce(t *testing.T) {
	text := strings.NewReplacer(`shard_count`, `shards`, `"3s"`, `3`, `id = 2`, `id = 1`, `rack = "r1"`, `rak = "r1"`).Replace(readSample(t))
	_, err := Parse(samplePath, []byte(text))
	require.Len(t, listDiagnostics(t, err), 4)
}

func TestLoadClient(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "client.toml")
	expected := &Client{Endpoints: []string{"a:1", "b:2"}, Security: Security{CertificateDirectory: filepath.Join(directory, "certs")}, Identity: "ledger"}
	content, err := EncodeClient(expected, directory)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	client, err := LoadClient(path)
	require.NoError(t, err)
	require.Equal(t, expected, client)

	client, err = LoadClient("testdata/cluster.toml")
	require.NoError(t, err)
	require.Len(t, client.Endpoints, 4)

	require.NoError(t, os.WriteFile(path, []byte("endpoints = ['a', 'b:0']\nendpoint = 1"), 0o600))
	_, err = LoadClient(path)
	require.Len(t, listDiagnostics(t, err), 3)
}

// FuzzParse checks that no input panics, and that an accepted file survives encoding.
func FuzzParse(f *testing.F) {
	f.Add([]byte(readSample(f)))
	f.Add([]byte("node = [1]\nsettings = 2\nsites = [[]]\n[controller]"))
	f.Fuzz(func(t *testing.T, content []byte) {
		cluster, err := Parse(samplePath, content)
		if err != nil {
			require.NotEmpty(t, err.Error())
			return
		}
		encoded, err := cluster.Encode(filepath.Dir(samplePath))
		require.NoError(t, err)
		require.Equal(t, cluster, parseText(t, string(encoded)))
	})
}

func TestDeploymentExampleIsValid(t *testing.T) {
	cluster, err := Load("../../deploy/cluster.toml")
	require.NoError(t, err)
	require.Len(t, cluster.Nodes, 12)
}

func TestClientLibraryAgreesOnClusterFile(t *testing.T) {
	expected, err := LoadClient("testdata/cluster.toml")
	require.NoError(t, err)
	actual, err := clientfile.Load("testdata/cluster.toml")
	require.NoError(t, err)
	require.ElementsMatch(t, expected.Endpoints, actual.Endpoints)
	actual.Endpoints = expected.Endpoints
	require.Equal(t, expected, actual)
}
