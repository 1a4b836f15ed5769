package offsite

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/ops/filestore"
	"github.com/puvela/twinkv/test/e2e"
)

const accountNumber = "DE89370400440532013000"

type fixture struct {
	*e2e.Fixture
	store *client.Client
	// These are flags with one key pair, and with the secret key of another.
	encrypt, decrypt, wrongKey string
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{Fixture: e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 4, ControllersPerSite: 1})}
	f.store = f.ConnectClient()
	for _, flag := range []*string{&f.wrongKey, &f.decrypt} {
		identity, err := age.GenerateX25519Identity()
		require.NoError(t, err)
		f.encrypt, *flag = "--encrypt-to="+identity.Recipient().String(), "--decrypt-with="+writeFile(t, identity.String())
	}
	return f
}

// writeKeys writes values that have accountNumber and randomSize incompressible bytes.
func (f *fixture) writeKeys(prefix string, count, randomSize int) {
	for index := range count {
		value := append([]byte(accountNumber), make([]byte, randomSize)...)
		_, _ = rand.Read(value[len(accountNumber):])
		_, err := f.store.Put(f.Context, fmt.Append(nil, prefix, index), value, client.WithRequestID([]byte(rand.Text())))
		require.NoError(f.T, err)
	}
}

func (f *fixture) readKeys() map[string]string {
	values := map[string]string{}
	for item, err := range f.store.ScanAll(f.Context, nil) {
		require.NoError(f.T, err)
		values[string(item.Key)] = string(item.Value)
	}
	return values
}

func (f *fixture) deleteKeys() {
	for key := range f.readKeys() {
		_, err := f.store.Delete(f.Context, []byte(key))
		require.NoError(f.T, err)
	}
}

func runJSON[T any](f *fixture, arguments ...string) (result T) {
	require.NoError(f.T, json.Unmarshal([]byte(f.RunCommand(append(arguments, "-o=json")...)), &result))
	return result
}

func (f *fixture) listStates(root string) (states []backup.State) {
	for _, listing := range runJSON[[]backup.Listing](f, "backup", "list", root) {
		states = append(states, listing.State)
	}
	return states
}

func (f *fixture) promoteWest(flags ...string) string {
	require.NoError(f.T, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced=dev", "--no-evidence")
	result := f.TryCommand(append([]string{"dr", "promote"}, flags...)...)
	require.Zero(f.T, result.ExitCode, result.Stderr)
	f.WaitForStatus(func(current *twinkvv1.Status) bool {
		return !current.Stale && current.Generation == 2 && current.ServingShardCount == 4
	})
	return result.Stderr
}

func TestEncryptedChainRestoresFromObjectStorage(t *testing.T) {
	server, f := startObjectServer(t), startFixture(t)
	f.writeKeys("{large}", 20, 1<<19) // Its file needs several parts, and a seek to its request IDs.
	f.writeKeys("a/", 20, 10)
	full := runJSON[backup.Listing](f, "backup", "run", bucketPath+"/series", f.encrypt)
	f.writeKeys("b/", 20, 10)
	f.RequireRefusal(1, "needs --encrypt-to", "backup", "run", bucketPath+"/series")
	incremental := runJSON[backup.Listing](f, "backup", "run", bucketPath+"/series", f.encrypt)
	require.Equal(t, full.Path, incremental.BasePath)
	for _, name := range server.listObjects(t, "series/") {
		require.NotContains(t, string(server.readObject(t, name)), accountNumber, name)
	}
	chain, expected := filestore.JoinPath(full.Path, "../*"), f.readKeys()
	f.RunCommand("backup", "verify", incremental.Path, f.decrypt)
	f.RunCommand("backup", "verify", chain, "--checksums-only")
	f.deleteKeys()

	f.RequireRefusal(1, "needs --decrypt-with", "restore", chain)
	f.RequireRefusal(1, "needs --decrypt-with", "restore", chain, f.wrongKey)
	name := server.listObjects(t, strings.TrimPrefix(incremental.Path, bucketPath+"/")+"/shard")[0]
	intact := server.readObject(t, name)
	damages := [][]byte{intact[:len(intact)-1], nil}
	for _, offset := range []int{40, len(intact) - 20} { // These are in the header and in the content.
		damages = append(damages, append(append(intact[:offset:offset], intact[offset]^1), intact[offset+1:]...))
	}
	for _, damaged := range damages {
		server.writeObject(t, name, damaged)
		f.RequireRefusal(1, "incomplete or damaged", "restore", chain, f.decrypt)
		f.RequireRefusal(1, "incomplete or damaged", "backup", "verify", chain, "--checksums-only")
	}
	require.Empty(t, f.readKeys())
	server.writeObject(t, name, intact)

	server.setInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		next.ServeHTTP(&breakingWriter{writer, 3 << 20}, request)
	})
	f.RunCommand("restore", chain, f.decrypt, "--known-version=1")
	require.Equal(t, expected, f.readKeys())
	require.Contains(t, server.listObjects(t, "series/"), strings.TrimPrefix(full.Path, bucketPath+"/")+"/restores")
}

// breakingWriter closes the connection after remainingSize bytes.
type breakingWriter struct {
	http.ResponseWriter
	remainingSize int
}

func (w *breakingWriter) Write(data []byte) (int, error) {
	if w.remainingSize -= len(data); w.remainingSize < 0 {
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(data)
}

func TestInterruptedUploadIsNeverComplete(t *testing.T) {
	server, f := startObjectServer(t), startFixture(t)
	f.writeKeys("a/", 40, 10)
	isLastShard := func(request *http.Request) bool {
		return request.Method == http.MethodPut && strings.Contains(request.URL.Path, "shard-000003")
	}
	server.setInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if isLastShard(request) {
			writer.WriteHeader(http.StatusForbidden)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
	f.RequireRefusal(1, "object storage", "backup", bucketPath+"/refused", f.encrypt)
	require.NotContains(t, server.listObjects(t, "refused/"), "refused/manifest.json")

	var process atomic.Pointer[os.Process]
	server.setInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if isLastShard(request) {
			_ = process.Load().Signal(syscall.SIGKILL)
		}
		next.ServeHTTP(writer, request)
	})
	killed := exec.CommandContext(f.Context, f.Cluster.GetBinaryPath(), "backup", bucketPath+"/killed", "--config", f.Cluster.GetClientConfigPath())
	require.NoError(t, killed.Start())
	process.Store(killed.Process)
	require.ErrorContains(t, killed.Wait(), "killed")
	server.interceptRequest.Store(nil)
	require.Equal(t, []backup.State{backup.StateUnfinished}, f.listStates(bucketPath+"/killed"))
	f.RequireRefusal(1, "has not finished", "backup", "verify", bucketPath+"/killed")
	f.RequireRefusal(1, "has not finished", "restore", bucketPath+"/killed", "--overwrite")
	f.RequireRefusal(1, "not empty", "backup", bucketPath+"/killed")
	require.Nil(t, f.WaitForStatus(func(current *twinkvv1.Status) bool { return !current.Stale }).LastBackupAt)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	f.RequireRefusal(1, "signature", "backup", "list", bucketPath)
	t.Setenv("AWS_ENDPOINT_URL_S3", "")
	t.Setenv("AWS_ENDPOINT_URL", "")
	f.RequireRefusal(2, "needs AWS_ENDPOINT_URL", "backup", bucketPath+"/other")
}

func TestObjectStorageSerializesWriters(t *testing.T) {
	const writerCount = 5
	startObjectServer(t)
	directory, err := filestore.OpenForWriting(t.Context(), bucketPath+"/shared")
	require.NoError(t, err)
	var writers errgroup.Group
	var claimCount atomic.Int64
	for range writerCount {
		writers.Go(func() error {
			if directory.ClaimDirectory("marker") == nil {
				claimCount.Add(1)
			}
			return directory.AppendToFile("record", func(content []byte) ([]byte, error) { return fmt.Append(nil, len(content)), nil })
		})
	}
	require.NoError(t, writers.Wait())
	record, err := filestore.ReadFile(directory, "record")
	require.NoError(t, err)
	require.Equal(t, "01234", string(record))
	require.EqualValues(t, 1, claimCount.Load())
}

// runUnit runs the command of a systemd service with variables in addition to those of backup.env.
func (f *fixture) runUnit(name string, variables map[string]string) {
	readUnitFile := func(name string) string {
		content, err := os.ReadFile("../../../deploy/systemd/" + name)
		require.NoError(f.T, err)
		return string(content)
	}
	findValue := func(text, key string) string {
		_, rest, _ := strings.Cut(text, "\n"+key+"=")
		value, _, _ := strings.Cut(rest, "\n")
		return value
	}
	line := os.Expand(findValue(readUnitFile(name), "ExecStart"), func(key string) string {
		return cmp.Or(variables[key], findValue(readUnitFile("backup.env"), key))
	})
	f.RunCommand(strings.Fields(strings.ReplaceAll(line, "/etc/twinkv/client.toml", f.Cluster.GetClientConfigPath()))[1:]...)
}

func TestScheduleKeepsEveryNeededBackup(t *testing.T) {
	for name, makeRoot := range map[string]func(*testing.T) string{
		"local": func(t *testing.T) string { return filepath.Join(t.TempDir(), "series") },
		"s3": func(t *testing.T) string {
			startObjectServer(t)
			return bucketPath + "/series"
		},
	} {
		t.Run(name, func(t *testing.T) {
			root, f := makeRoot(t), startFixture(t)
			variables := map[string]string{"TWINKV_BACKUP_PATH": root, "TWINKV_BACKUP_RECIPIENTS": strings.TrimPrefix(f.encrypt, "--encrypt-to=")}
			takeBackups := func(count int) {
				for range count {
					f.writeKeys(rand.Text(), 3, 10)
					f.runUnit("twinkv-backup.service", variables)
				}
			}
			takeBackups(2)
			require.WithinDuration(t, time.Now(), f.WaitForStatus(func(s *twinkvv1.Status) bool { return !s.Stale }).LastBackupAt.AsTime(), time.Minute)
			f.promoteWest()
			require.Nil(t, f.WaitForStatus(func(s *twinkvv1.Status) bool { return !s.Stale }).LastBackupAt)
			takeBackups(3)
			f.runUnit("twinkv-backup-prune.service", variables)
			require.Len(t, f.listStates(root), 5)
			require.Len(t, runJSON[[]backup.Listing](f, "backup", "prune", root, "--retain=1ms", "--dry-run"), 2)
			require.Len(t, f.listStates(root), 5)

			variables["TWINKV_BACKUP_RETAIN"] = "1ms"
			f.runUnit("twinkv-backup-prune.service", variables)
			listings := runJSON[[]backup.Listing](f, "backup", "list", root)
			require.Len(t, listings, 3)
			f.RunCommand("backup", "verify", listings[2].Path, f.decrypt)

			variables["TWINKV_BACKUP_FULL_INTERVAL"] = "1ms"
			takeBackups(1)
			f.runUnit("twinkv-backup-prune.service", variables)
			require.Equal(t, []backup.State{backup.StateComplete}, f.listStates(root))
		})
	}
}

func TestEncryptedExportImports(t *testing.T) {
	f := startFixture(t)
	f.writeKeys("a/", 20, 10_000)
	expected, export := f.readKeys(), f.RunCommand("export", f.encrypt)
	require.True(t, strings.HasPrefix(export, "age-encryption.org/v1\n"))
	f.deleteKeys()
	path := writeFile(t, export)
	f.RequireRefusal(2, "needs --decrypt-with", "import", path)
	f.RequireRefusal(2, "needs --decrypt-with", "import", path, f.wrongKey)
	f.RequireRefusal(2, "nothing was imported", "import", writeFile(t, export[:len(export)-1]), f.decrypt)
	f.RequireRefusal(2, "the file is empty", "import", writeFile(t, ""), f.decrypt)
	f.RequireRefusal(2, "expected one public key", "export", "--encrypt-to=age1x")
	require.Empty(t, f.readKeys())
	f.RunCommand("import", path, f.decrypt)
	require.Equal(t, expected, f.readKeys())

	f.deleteKeys()
	importFromPipe := func(input string) error {
		piped := exec.CommandContext(f.Context, f.Cluster.GetBinaryPath(), "import", f.decrypt, "--config", f.Cluster.GetClientConfigPath())
		piped.Stdin = strings.NewReader(input)
		return piped.Run()
	}
	require.ErrorContains(t, importFromPipe(export[:len(export)-1]), "exit status 2")
	require.Empty(t, f.readKeys())
	require.Error(t, importFromPipe(""))
	require.NoError(t, importFromPipe(export))
	require.Equal(t, expected, f.readKeys())
}

func TestEncryptedExportsOfPromotionApply(t *testing.T) {
	f := startFixture(t)
	f.RunCommand("maintenance", "start")
	stoppedNode := "west-1"
	require.NoError(t, f.Cluster.KillProcesses(f.Context, stoppedNode))
	f.writeKeys("replicated/", 20, 10)
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, stoppedNode))
	f.writeKeys("dropped/", 20, 10_000)
	expected, directory := f.readKeys(), t.TempDir()
	advice := f.promoteWest("--consistent", "--hold-writes", "--export-directory", directory, f.encrypt)
	require.Contains(t, advice, "dr reconcile --encrypt-to age1")
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	paths = append(paths, writeFile(t, f.RunCommand("dr", "reconcile", filepath.Join(f.Cluster.GetDirectory(), "data"), f.encrypt)))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, strings.HasPrefix(string(content), "age-encryption.org/v1\n"), path)
	}
	apply := append([]string{"dr", "reconcile", "apply"}, paths...)
	f.RequireRefusal(2, "needs --decrypt-with", append(apply, f.wrongKey)...)
	f.RunCommand(append(apply, f.decrypt)...)
	require.Equal(t, expected, f.readKeys())
	f.WaitForMissingWrites("applied")
}
