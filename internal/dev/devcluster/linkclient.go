package devcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/puvela/twinkv/internal/dev/link"
)

const linkCallTimeout = 10 * time.Second

// callLink sends request to the link process and decodes its answer into response, unless that is nil.
func (c *Cluster) callLink(ctx context.Context, method, path string, request, response any) error {
	ctx, cancel := context.WithTimeout(ctx, linkCallTimeout)
	defer cancel()
	// After the link process has stopped, its port may belong to another program.
	processes, err := c.ListProcesses(LinkName)
	if err != nil {
		return err
	}
	if processes[0].State != StateRunning {
		return fmt.Errorf("the link emulator of %s is %s", c.directory, processes[0].State)
	}
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	content, err := sendRequest(ctx, nil, method, "http://"+c.manifest.LinkControlAddress+path, bytes.NewReader(body))
	if err != nil || response == nil {
		return err
	}
	return json.Unmarshal(content, response)
}

// GetLinkStatus returns the faults and the byte counters, with the last secondCount complete seconds.
func (c *Cluster) GetLinkStatus(ctx context.Context, secondCount int) (status link.Status, err error) {
	err = c.callLink(ctx, http.MethodGet, fmt.Sprint("/status?seconds=", secondCount), nil, &status)
	return status, err
}

// MeasureRoundTrip returns the median round trip between the sites. During a cut it waits for ctx.
func (c *Cluster) MeasureRoundTrip(ctx context.Context) (time.Duration, error) {
	return link.MeasureRoundTrip(ctx, c.manifest.Link.Address, 51)
}

func (c *Cluster) changeFaults(ctx context.Context, change func(*link.Faults)) error {
	return c.runLocked(func() error {
		status, err := c.GetLinkStatus(ctx, 0)
		if err != nil {
			return err
		}
		change(&status.Faults)
		return c.callLink(ctx, http.MethodPut, "/faults", status.Faults, nil)
	})
}

// CutLink adds cut to the current faults. The zero Cut silences the whole link; one with a Period
// flaps, starting with an outage now.
func (c *Cluster) CutLink(ctx context.Context, cut link.Cut) error {
	return c.changeFaults(ctx, func(faults *link.Faults) {
		cut.StartedAt = time.Now()
		faults.Cuts = append(faults.Cuts, cut)
	})
}

// SetLinkGray raises the 99th percentile of the round trip to p99.
func (c *Cluster) SetLinkGray(ctx context.Context, p99 time.Duration) error {
	return c.changeFaults(ctx, func(faults *link.Faults) { faults.GrayP99 = p99 })
}

// SetLinkBandwidth changes the bandwidth of each direction. The cluster's settings do not change.
func (c *Cluster) SetLinkBandwidth(ctx context.Context, megabits float64) error {
	return c.changeFaults(ctx, func(faults *link.Faults) { faults.Megabits = megabits })
}

// SetNodeDelay adds delay to the cross-site round trips of the process called name.
func (c *Cluster) SetNodeDelay(ctx context.Context, name string, delay time.Duration) error {
	return c.changeFaults(ctx, func(faults *link.Faults) {
		if faults.NodeDelays == nil {
			faults.NodeDelays = map[string]time.Duration{}
		}
		faults.NodeDelays[name] = delay
	})
}

// HealLink removes every fault of the link.
func (c *Cluster) HealLink(ctx context.Context) error {
	return c.changeFaults(ctx, func(faults *link.Faults) { *faults = link.Faults{} })
}
