package devcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

const (
	statusInterval = 50 * time.Millisecond
	statusTimeout  = 3 * time.Second
)

// ErrInvalidArgument means that a process refused the content of a request, such as a link fault.
var ErrInvalidArgument = errors.New("invalid argument")

// sendRequest returns the body of a 200 response. It ignores proxy variables and keeps no connection.
func sendRequest(ctx context.Context, tlsConfig *tls.Config, method, url string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: tlsConfig}}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode == http.StatusBadRequest {
		return nil, fmt.Errorf("%w: %s", ErrInvalidArgument, strings.TrimSpace(string(content)))
	}
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, errors.New(strings.TrimSpace(string(content)))
	}
	return content, err
}

// Fetch returns the body of a successful GET of path, such as "/metrics", from a server process.
func (c *Cluster) Fetch(ctx context.Context, process Process, path string) ([]byte, error) {
	endpoints, err := c.LoadEndpoints()
	if err != nil {
		return nil, err
	}
	var tlsConfig *tls.Config
	scheme := "http://"
	if endpoints.TLS != nil {
		tlsConfig, scheme = endpoints.TLS(), "https://"
	}
	content, err := sendRequest(ctx, tlsConfig, http.MethodGet, scheme+process.HTTPAddress+path, nil)
	if err != nil {
		return nil, fmt.Errorf("get %s from %s: %w", path, process.Name, err)
	}
	return content, nil
}

// GetStatus asks the running storage nodes among targets, or all of them if there are no targets,
// until one has heard from a controller. If none has, it returns a stale status.
func (c *Cluster) GetStatus(ctx context.Context, targets ...string) (*twinkvv1.Status, error) {
	processes, err := c.ListProcesses(targets...)
	if err != nil {
		return nil, err
	}
	var staleStatus *twinkvv1.Status
	err = errors.New("no storage node is running")
	// The nodes of a site nearly always agree, and one that reaches no controller is slow to say so.
	answeredSites := map[string]bool{}
	for _, process := range processes {
		if process.Role != RoleStorage || process.State != StateRunning || answeredSites[process.Site] {
			continue
		}
		var status *twinkvv1.Status
		if status, err = c.fetchStatus(ctx, process); err != nil {
			continue
		}
		if !status.GetStale() {
			return status, nil
		}
		staleStatus, answeredSites[process.Site] = status, true
	}
	if staleStatus != nil {
		return staleStatus, nil
	}
	return nil, err
}

func (c *Cluster) fetchStatus(ctx context.Context, process Process) (*twinkvv1.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	content, err := c.Fetch(ctx, process, "/v1/status")
	if err != nil {
		return nil, err
	}
	status := &twinkvv1.Status{}
	return status, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(content, status)
}

// WaitForStatus returns the first status from a controller that accept returns true for.
func (c *Cluster) WaitForStatus(ctx context.Context, accept func(*twinkvv1.Status) bool) (*twinkvv1.Status, error) {
	var status *twinkvv1.Status
	var lastErr error
	err := pollUntil(ctx, statusInterval, func() (bool, error) {
		current, err := c.GetStatus(ctx)
		if err != nil {
			lastErr = err
			return false, nil //nolint:nilerr // The next poll may succeed.
		}
		status, lastErr = current, errors.New(DescribeStatus(current))
		return !status.GetStale() && accept(status), nil
	})
	if err != nil {
		return status, fmt.Errorf("wait for status: %w; last result: %w", err, lastErr)
	}
	return status, nil
}

// WaitForMode waits until the cluster reports mode: "sync", "async" or "sync-recover".
func (c *Cluster) WaitForMode(ctx context.Context, mode string) (*twinkvv1.Status, error) {
	return c.WaitForStatus(ctx, func(status *twinkvv1.Status) bool { return status.GetMode() == mode })
}

// DescribeStatus summarizes the progress of a cluster towards sync, for error messages.
func DescribeStatus(status *twinkvv1.Status) string {
	var unhealthyNodes []string
	for _, node := range status.GetNodes() {
		if node.State != "removed" && node.Health != "up" {
			unhealthyNodes = append(unhealthyNodes, node.Name+":"+node.Health)
		}
	}
	return fmt.Sprintf("mode=%s state_id=%d stale=%t serving_shard_count=%d of %d lagging_shard_count=%d unsettled_shard_count=%d waiting_for=%q operation=%q unhealthy_nodes=%v",
		status.GetMode(), status.GetStateId(), status.GetStale(), status.GetServingShardCount(), status.GetShardCount(),
		status.GetLaggingShardCount(), status.GetUnsettledShardCount(), status.GetWaitingFor(), status.GetOperation(), unhealthyNodes)
}

// WaitUntilReady waits until every shard accepts writes and every running storage node is ready.
func (c *Cluster) WaitUntilReady(ctx context.Context) error { return c.waitUntilServing(ctx, false) }

// waitUntilServing fails at once on a stopped process if expectAllRunning is set.
func (c *Cluster) waitUntilServing(ctx context.Context, expectAllRunning bool) error {
	var obstacle error
	err := pollUntil(ctx, statusInterval, func() (bool, error) {
		processes, err := c.ListProcesses()
		if err != nil {
			return false, err
		}
		for _, process := range processes {
			if expectAllRunning && process.State == StateStopped {
				return false, c.describeExit(process.Name)
			}
		}
		current := c.findObstacle(ctx, processes)
		if ctx.Err() == nil || obstacle == nil {
			obstacle = current
		}
		return current == nil, nil
	})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("wait until every shard accepts writes: %w; last result: %w", err, obstacle)
	}
	return err
}

// findObstacle returns why the cluster is not ready, or nil.
func (c *Cluster) findObstacle(ctx context.Context, processes []Process) error {
	for _, process := range processes {
		if process.Role == RoleStorage && process.State == StateRunning {
			if _, err := c.Fetch(ctx, process, "/readyz"); err != nil {
				return err
			}
		}
	}
	status, err := c.GetStatus(ctx)
	if err == nil && (status.GetStale() || status.GetShardCount() == 0 || status.GetServingShardCount() < status.GetShardCount()) {
		return errors.New(DescribeStatus(status))
	}
	return err
}
