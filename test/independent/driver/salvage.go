package driver

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/puvela/twinkv/test/independent/record"
)

const (
	// salvageValueSize makes a store keep the value outside its blocks of keys, whose damage would affect other keys.
	salvageValueSize = 16 << 10
	// markerSize is the length of a part of a value that identifies it in a file.
	markerSize = 26
)

var cacheSizePattern = regexp.MustCompile(`cache_size = .(\d+) ?MiB`)

type salvageListing struct {
	Token  string `json:"token"`
	Shards []struct {
		Lost []string `json:"lost"`
	} `json:"shards"`
}

// salvageShard damages one value in all four replicas of a shard, and four more values in three replicas each.
// The salvage must drop the first one and no other.
func (h *history) salvageShard() {
	var requests []record.RecoveryStep
	h.suspendWrites(func() {
		layout := h.findLayout(0)
		nodes := []string{layout.Leader, layout.PrimaryVoter, layout.SecondaryVoter, layout.Learner}
		var values []string
		for index := range len(nodes) + 1 {
			var value strings.Builder
			for value.Len() < salvageValueSize {
				value.WriteString(rand.Text())
			}
			values = append(values, value.String())
			requests = append(requests, h.sendWrites(record.RecoveryWrite{Key: h.formatKey(0, fmt.Sprint("large", index)), Value: value.String()}))
		}
		lost := requests[len(nodes)].Writes[0]
		requests = append(requests, h.fillGroups()...)
		h.releaseLog()
		h.runDev(append([]string{"kill"}, nodes...)...)
		for index, name := range nodes {
			h.damageValues(name, slices.Concat(values[:index], values[index+1:]))
		}
		h.runDev(append([]string{"start"}, nodes...)...)
		listing := h.waitForSalvageListing(layout.Shard)
		h.runCommand("salvage", "--confirm-loss", listing.Token)
		h.addStep(record.RecoveryStep{Kind: record.StepSalvage, DamagedKeys: []string{lost.Key}, LostKeys: listing.listKeys()})
	})
	h.retryAndRead(requests)
	h.verifyReplicas()
}

// listKeys returns the lost keys, and the text of every other loss than the history.
func (l salvageListing) listKeys() (keys []string) {
	for _, shard := range l.Shards {
		for _, loss := range shard.Lost {
			if key, err := strconv.Unquote(strings.TrimPrefix(loss, "key ")); err == nil {
				keys = append(keys, key)
			} else if !strings.Contains(loss, "history") {
				keys = append(keys, loss)
			}
		}
	}
	return keys
}

// releaseLog overwrites a key of group 0 until its replicas have had a checkpoint. A node that finds damage in the replayed
// part of its log quarantines its whole store instead.
func (h *history) releaseLog() {
	content, err := os.ReadFile(h.getClusterFile())
	h.checkError(err)
	match := cacheSizePattern.FindSubmatch(content)
	if match == nil {
		h.fail(fmt.Errorf("file=%s has no cache_size in MiB", h.getClusterFile()))
		return
	}
	cacheMiB, err := strconv.Atoi(string(match[1]))
	h.checkError(err)
	filler := make([]byte, 1<<20)
	_, _ = rand.Read(filler) // It never fails.
	// The log between two checkpoints averages half of cache_size, and at least 16 MiB.
	for range 3 * max(cacheMiB/2, 16) {
		h.repeatUntilSuccess(func(ctx context.Context) error {
			_, err := h.store.Put(ctx, []byte("filler/{"+h.prefix+"0}"), filler)
			return err
		})
	}
	h.sleepFor(statusSettleTime)
}

// damageValues inverts up to two bytes of each of values in the files of the stopped node with name.
func (d *driver) damageValues(name string, values []string) {
	nodes := slices.DeleteFunc(d.listProcesses("", roleStorage), func(p process) bool { return p.Name != name })
	if d.ctx.Err() != nil {
		return
	}
	paths, err := filepath.Glob(filepath.Join(nodes[0].DataDirectory, "store", "*", "*"))
	d.checkError(err)
	damaged := map[string]bool{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		d.checkError(err)
		isChanged := false
		for _, value := range values {
			// The header of a sector can divide one of the two markers.
			for _, marker := range [][]byte{[]byte(value[:markerSize]), []byte(value[markerSize : 2*markerSize])} {
				for offset := bytes.Index(content, marker); offset >= 0; offset = bytes.Index(content, marker) {
					content[offset] ^= 0xff
					damaged[value], isChanged = true, true
				}
			}
		}
		if isChanged {
			d.checkError(os.WriteFile(path, content, 0o644))
		}
	}
	if len(damaged) < len(values) {
		d.fail(fmt.Errorf("the files of node=%s have %d of %d values", name, len(damaged), len(values)))
	}
}

func (d *driver) waitForSalvageListing(shard uint32) (listing salvageListing) {
	d.waitForStatus("a listing of salvage", func(status) bool {
		// It fails, and finds the damage sooner than the scrub.
		_, _ = d.RunCommand(d.ctx, "verify", "--shard", fmt.Sprint(shard), "--apply-timeout", "1s")
		return d.decodeCommand(d.ctx, &listing, "salvage") == nil && listing.Token != ""
	})
	return listing
}
