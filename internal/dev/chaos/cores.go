package chaos

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// reserveClientCores gives half of the cores to this process and the link emulator, and the others to the
// servers. As one process among many, the load generator could not offer more than the servers accept.
func (t *trial) reserveClientCores() { t.limitServerCores(2) }

// limitServerCores gives the servers 1/divisor of the cores, and the others to this process and the link emulator.
func (t *trial) limitServerCores(divisor int) {
	t.runStep("separate the cores of clients and servers", func(ctx context.Context) error {
		var available unix.CPUSet
		if err := unix.SchedGetaffinity(0, &available); err != nil {
			return err
		}
		var cores []string
		for core := 0; len(cores) < available.Count(); core++ {
			if available.IsSet(core) {
				cores = append(cores, strconv.Itoa(core))
			}
		}
		if len(cores) < 2 {
			return fmt.Errorf("core_count=%d: must be at least 2", len(cores))
		}
		clientCoreCount := len(cores) * (divisor - 1) / divisor
		clientCores, serverCores := cores[:clientCoreCount], cores[clientCoreCount:]
		for _, process := range t.listProcesses() {
			assigned := serverCores
			if process.Role == devcluster.RoleLink {
				assigned = clientCores
			}
			if err := devcluster.SetAffinity(ctx, process.PID, assigned); err != nil {
				return err
			}
		}
		t.recordFigure("server_core_count", float64(len(serverCores)))
		t.cleanups = append(t.cleanups, func() error { return devcluster.SetAffinity(context.Background(), os.Getpid(), cores) })
		return devcluster.SetAffinity(ctx, os.Getpid(), clientCores)
	})
}
