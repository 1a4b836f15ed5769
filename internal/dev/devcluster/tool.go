package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
)

// RunCommand runs twinkv against the cluster, as an operator would, and returns its JSON output.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	flags := []string{"--config", c.GetClientConfigPath(), "--output", "json"}
	return readToolOutput(ctx, c.GetBinaryPath(), slices.Concat(arguments, flags)...)
}

// SetAffinity confines every thread of the process pid to cores.
func SetAffinity(ctx context.Context, pid int, cores []string) error {
	return runTool(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(cores, ","), strconv.Itoa(pid))
}

func runTool(ctx context.Context, name string, arguments ...string) error {
	_, err := readToolOutput(ctx, name, arguments...)
	return err
}

// readToolOutput returns the stdout of a program. Its error includes the stderr.
func readToolOutput(ctx context.Context, name string, arguments ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, name, arguments...).Output()
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("%s %s: %w: %s", name, strings.Join(arguments, " "), err, bytes.TrimSpace(failure.Stderr))
	}
	return output, err
}
