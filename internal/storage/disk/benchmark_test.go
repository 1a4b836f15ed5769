package disk

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// BenchmarkDurableWrite compares WriteDurably with a buffered write and fdatasync, on preallocated files.
// One operation is one write of 8 KiB by every writer.
func BenchmarkDurableWrite(b *testing.B) {
	writeBuffered := func(file File, data []byte, offset int64) error {
		_, err := file.WriteAt(data, offset)
		return errors.Join(err, syscall.Fdatasync(int(file.(*directoryFile).Fd())))
	}
	for _, writerCount := range []int{1, 60} {
		b.Run(fmt.Sprintf("direct/writers=%d", writerCount), func(b *testing.B) { runWriters(b, writerCount, File.WriteDurably) })
		b.Run(fmt.Sprintf("buffered/writers=%d", writerCount), func(b *testing.B) { runWriters(b, writerCount, writeBuffered) })
	}
}

func runWriters(b *testing.B, writerCount int, write func(File, []byte, int64) error) {
	const fileSize, writeSize = 2 << 20, 8 << 10
	directory, err := OpenDirectory(b.TempDir())
	require.NoError(b, err)
	defer directory.Close()
	files, data := make([]File, writerCount), MakeAlignedBuffer(fileSize)
	for index := range files {
		files[index], err = directory.CreateFile(strconv.Itoa(index))
		require.NoError(b, err)
		defer files[index].Close()
		require.NoError(b, files[index].WriteDurably(data, 0))
	}
	latencies := make([]time.Duration, writerCount*b.N)
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	b.ResetTimer()
	var group sync.WaitGroup
	for writer, file := range files {
		group.Go(func() {
			for index := range b.N {
				start := time.Now()
				assert.NoError(b, write(file, data[:writeSize], int64(index*writeSize%fileSize)))
				latencies[writer*b.N+index] = time.Since(start)
			}
		})
	}
	group.Wait()
	b.StopTimer()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	slices.Sort(latencies)
	count, cpuTime := len(latencies), after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()
	b.ReportMetric(float64(count)/b.Elapsed().Seconds(), "writes/s")
	b.ReportMetric(latencies[count/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[count*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(cpuTime)/1000/float64(count), "cpu-µs/write")
}
