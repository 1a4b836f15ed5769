package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/ops/ca"
	"github.com/puvela/twinkv/internal/storage/atomicfile"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// The contents of a cluster's directory.
const (
	clusterFileName          = "cluster.toml"
	clientFileName           = "client.toml"
	manifestFileName         = "dev.json"
	dataDirectoryName        = "data"
	logDirectoryName         = "logs"
	certificateDirectoryName = "certs"
	// runDirectoryName holds the identity and watermark of each process, and the identity of the owner whose exit ends them.
	runDirectoryName = "run"
)

// GetDirectory returns the absolute path of the cluster's directory.
func (c *Cluster) GetDirectory() string { return c.directory }

// GetBinaryPath returns the executable of the cluster's processes.
func (c *Cluster) GetBinaryPath() string { return c.manifest.BinaryPath }

// GetClusterConfigPath returns the path of the cluster file.
func (c *Cluster) GetClusterConfigPath() string { return filepath.Join(c.directory, clusterFileName) }

// GetClientConfigPath returns the path of the client file.
func (c *Cluster) GetClientConfigPath() string { return filepath.Join(c.directory, clientFileName) }

// GetLogPath returns the file that receives the output of the process called name.
func (c *Cluster) GetLogPath(name string) string {
	return filepath.Join(c.directory, logDirectoryName, name+".log")
}

func (c *Cluster) getIdentityPath(name string) string {
	return filepath.Join(c.directory, runDirectoryName, name+".json")
}

func (c *Cluster) getOwnerPath() string { return filepath.Join(c.directory, runDirectoryName, "owner") }

// EraseWatermarks makes the next start of each storage node count as one after a reboot.
func (c *Cluster) EraseWatermarks() error {
	directory := filepath.Join(c.directory, runDirectoryName)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), watermark.FileSuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// LoadConfig reads the cluster file, which AddNode may have changed.
func (c *Cluster) LoadConfig() (*config.Cluster, error) { return config.Load(c.GetClusterConfigPath()) }

// writeConfig validates cluster, then writes its missing certificates, the cluster file and the client file.
func (c *Cluster) writeConfig(cluster *config.Cluster) error {
	clusterContent, err := cluster.Encode(c.directory)
	if err != nil {
		return err
	}
	if cluster, err = config.Parse(c.GetClusterConfigPath(), clusterContent); err != nil {
		return err
	}
	clientContent, err := config.EncodeClient(cluster.GetClient(), c.directory)
	if err != nil {
		return err
	}
	if cluster.Security.CertificateDirectory != "" {
		if err := ca.CreateMissingCertificates(cluster, time.Now().Add(ca.DefaultLifetime)); err != nil {
			return err
		}
	}
	return errors.Join(atomicfile.Write(c.GetClusterConfigPath(), clusterContent, 0o644), atomicfile.Write(c.GetClientConfigPath(), clientContent, 0o644))
}

// LoadEndpoints returns the gRPC addresses of the storage nodes, with the operator's credentials under TLS.
func (c *Cluster) LoadEndpoints() (rpc.Endpoints, error) {
	file, err := config.LoadClient(c.GetClientConfigPath())
	if err != nil {
		return rpc.Endpoints{}, err
	}
	return rpc.LoadEndpoints(file, security.Files{})
}

// runLocked runs action while no other caller, in any process, changes the cluster.
func (c *Cluster) runLocked(action func() error) error {
	directory, err := os.Open(c.directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", c.directory, err)
	}
	return action()
}

// ReadLogTail returns the last lines that the process called name has written.
func (c *Cluster) ReadLogTail(name string, lineCount int) string {
	const maxSize = 64 << 10
	file, err := os.Open(c.GetLogPath(name))
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-maxSize, io.SeekEnd) // A shorter file stays at its start.
	content, err := io.ReadAll(io.LimitReader(file, maxSize))
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(len(lines)-lineCount, 0):], "\n")
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, content, 0o644)
}

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}
