// Command floor measures the least time that a write in sync mode can take: one round trip from the client,
// one round trip to the other site, and one durable write while as many processes as in the cluster share the disk.
//
//	go run ./bench/floor -writers 60                            # one machine, with a delayed echo for the other site
//	go run ./bench/floor -listen :7000                          # on a client machine and on a secondary node, then
//	go run ./bench/floor -client HOST:7000 -remote HOST:7000    # on a primary node
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	messageSize = 700
	fileSize    = 8 << 20
)

var (
	listenAddress = flag.String("listen", "", "only echo messages at this address")
	clientAddress = flag.String("client", "", "echo address that stands for the client (default: an echo on loopback)")
	remoteAddress = flag.String("remote", "", "echo address in the other site (default: an echo on loopback, delayed by -rtt)")
	roundTrip     = flag.Duration("rtt", 1500*time.Microsecond, "delay of the default -remote")
	writerCount   = flag.Uint("writers", 1, "concurrent writers, each with its own file and connections")
	duration      = flag.Duration("duration", 10*time.Second, "length of the measurement")
	parentPath    = flag.String("directory", os.TempDir(), "directory on the disk to measure")
)

// partNames are the steps of a sample, and their sum.
var partNames = [...]string{"client", "remote", "sync", "total"}

type sample [len(partNames)]time.Duration

func main() {
	flag.Parse()
	if *listenAddress != "" {
		log.Printf("echoing at %s", startEcho(*listenAddress, 0))
		select {}
	}
	// A delayed echo holds its processor while it sleeps, and must not make the other goroutines wait.
	runtime.GOMAXPROCS(runtime.NumCPU() + int(*writerCount))
	if *clientAddress == "" {
		*clientAddress = startEcho("127.0.0.1:0", 0)
	}
	if *remoteAddress == "" {
		*remoteAddress = startEcho("127.0.0.1:0", *roundTrip)
	}
	if err := measureFloor(); err != nil {
		log.Fatal(err)
	}
}

// startEcho returns the address at which every message is sent back after delay.
func startEcho(address string, delay time.Duration) string {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				log.Fatal(err)
			}
			go echoMessages(connection, delay)
		}
	}()
	return listener.Addr().String()
}

func echoMessages(connection net.Conn, delay time.Duration) {
	defer connection.Close()
	message := make([]byte, messageSize)
	for {
		if _, err := io.ReadFull(connection, message); err != nil {
			return
		}
		// time.Sleep would round the delay up to the next millisecond.
		for remaining := unix.NsecToTimespec(int64(delay)); delay > 0 && unix.Nanosleep(&remaining, &remaining) != nil; {
		}
		if _, err := connection.Write(message); err != nil {
			return
		}
	}
}

func measureFloor() error {
	path, err := os.MkdirTemp(*parentPath, "floor")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(path) }()
	files := make([]disk.File, max(*writerCount, 1))
	for index := range files {
		if files[index], err = createZeroedFile(filepath.Join(path, fmt.Sprint(index))); err != nil {
			return err
		}
	}
	var writers errgroup.Group
	samples := make([][]sample, len(files))
	for index, file := range files {
		writers.Go(func() (err error) {
			samples[index], err = collectSamples(file)
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	return printQuantiles(slices.Concat(samples...))
}

// createZeroedFile returns a file like a log segment. It stays open until the process ends.
func createZeroedFile(path string) (disk.File, error) {
	directory, err := disk.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	file, err := directory.CreateFile("log")
	if err != nil {
		return nil, err
	}
	return file, file.WriteDurably(disk.MakeAlignedBuffer(fileSize), 0)
}

func collectSamples(file disk.File) (samples []sample, err error) {
	client, clientErr := net.Dial("tcp", *clientAddress)
	remote, remoteErr := net.Dial("tcp", *remoteAddress)
	if err := errors.Join(clientErr, remoteErr); err != nil {
		return nil, err
	}
	defer client.Close()
	defer remote.Close()
	block := disk.MakeAlignedBuffer(disk.BlockSize)
	steps := [...]func() error{
		func() error { return exchangeMessage(client, block[:messageSize]) },
		func() error { return exchangeMessage(remote, block[:messageSize]) },
		func() error { return file.WriteDurably(block, int64(len(samples)*len(block)%fileSize)) },
	}
	for end := time.Now().Add(*duration); len(samples) == 0 || time.Now().Before(end); {
		var next sample
		for index, step := range steps {
			start := time.Now()
			if err := step(); err != nil {
				return nil, err
			}
			next[index] = time.Since(start)
			next[len(steps)] += next[index]
		}
		samples = append(samples, next)
	}
	return samples, nil
}

func exchangeMessage(connection net.Conn, message []byte) error {
	if _, err := connection.Write(message); err != nil {
		return err
	}
	_, err := io.ReadFull(connection, message)
	return err
}

func printQuantiles(samples []sample) error {
	figures := map[string]float64{"syncs_per_second": float64(len(samples)) / duration.Seconds()}
	for part, name := range partNames {
		slices.SortFunc(samples, func(a, b sample) int { return int(a[part] - b[part]) })
		for _, percentile := range []int{50, 99} {
			latency := samples[len(samples)*percentile/100][part]
			figures[fmt.Sprintf("%s_p%d_ms", name, percentile)] = float64(latency.Microseconds()) / 1000
		}
	}
	return json.NewEncoder(os.Stdout).Encode(figures)
}
