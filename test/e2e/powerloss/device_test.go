package powerloss

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// serveCommand makes the test binary run serveDevice. A process that served its own file system could deadlock.
const serveCommand = "serve-device"

var isEnabled = flag.Bool("power-loss", false, "run the tests, which mount file systems as root")

func TestMain(m *testing.M) {
	flag.Parse()
	if flag.Arg(0) != serveCommand {
		m.Run()
	} else if err := serveDevice(flag.Arg(1), flag.Arg(2)); err != nil {
		log.Fatal(err)
	}
}

func skipUnlessEnabled(t *testing.T) {
	if !*isEnabled {
		t.Skip("requires -power-loss")
	}
}

// device is ext4 on a loop device over a cachedFile.
type device struct {
	t                              *testing.T
	imagePath, fusePath, mountPath string
	server                         *exec.Cmd
	// mountedPaths are in the order for unmounting.
	mountedPaths []string
}

// createDevice mounts an empty file system at mountPath until the test ends.
func createDevice(t *testing.T, mountPath string) *device {
	d := &device{t: t, imagePath: filepath.Join(t.TempDir(), "image"), fusePath: t.TempDir(), mountPath: mountPath}
	require.NoError(t, os.MkdirAll(mountPath, 0o700))
	runTool(t, "mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init", d.imagePath, fmt.Sprint(deviceSize>>20, "M"))
	t.Cleanup(func() {
		d.cutPower()
		d.unmountAll()
	})
	d.mountAll()
	return d
}

func runTool(t *testing.T, name string, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %v: %s", name, arguments, output)
}

func (d *device) mountAll() {
	executable, err := os.Executable()
	require.NoError(d.t, err)
	server := exec.Command(executable, serveCommand, d.imagePath, d.fusePath)
	server.Stderr = os.Stderr
	_, err = server.StdinPipe() // It closes when the test process ends, however that happens.
	require.NoError(d.t, err)
	output, err := server.StdoutPipe()
	require.NoError(d.t, err)
	require.NoError(d.t, server.Start())
	d.server = server
	_, err = output.Read(make([]byte, 1))
	require.NoError(d.t, err, "mount fusePath=%s", d.fusePath)
	d.mountedPaths = []string{d.fusePath}
	// A periodic journal commit, or the implicit write-back at a rename, would hide a missing sync.
	const options = "loop,noinit_itable,commit=3600,noauto_da_alloc"
	runTool(d.t, "mount", "-t", "ext4", "-o", options, filepath.Join(d.fusePath, deviceFileName), d.mountPath)
	d.mountedPaths = []string{d.mountPath, d.fusePath}
}

// cutPower discards the write cache, and fails all later I/O.
func (d *device) cutPower() {
	if d.server != nil {
		require.NoError(d.t, d.server.Process.Kill())
	}
}

func (d *device) unmountAll() {
	if d.server != nil {
		require.ErrorContains(d.t, d.server.Wait(), "killed")
	}
	for _, path := range d.mountedPaths {
		require.NoError(d.t, unix.Unmount(path, unix.MNT_DETACH))
	}
	d.server, d.mountedPaths = nil, nil
}

// restorePower follows cutPower. The new loop device shares no cached page with the old one.
func (d *device) restorePower() {
	d.unmountAll()
	d.mountAll()
}
