package driver

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

// The keys that measureRejoin imports. They must outweigh the recorder's writes during one promotion.
const (
	unchangedKeyCount  = 16 << 10
	unchangedValueSize = 8 << 10
)

// rejoinOldSite exports the dropped writes, and rejoins the old site and lateNodes, on their old disks or on empty ones.
func (d *driver) rejoinOldSite(report *record.Promotion, lateNodes ...string) {
	if report == nil {
		return
	}
	d.exportOldSite(report, lateNodes...)
	if d.drawInteger(3) == 0 {
		d.runDev("wipe", d.healthy.PrimarySite)
	}
	d.startAndRejoin(append(lateNodes, d.healthy.PrimarySite)...)
}

// exportOldSite stops the old site, exports its disks and those of lateNodes if the rejoin may need that, and returns
// the path of the export.
func (d *driver) exportOldSite(report *record.Promotion, lateNodes ...string) (exportPath string) {
	d.runDev("kill", d.healthy.PrimarySite)
	if report == nil {
		return ""
	}
	if mayBeAmended := report.HasFalseEvidence || report.MayHaveUnusedState; report.Verdict == record.VerdictNoDataLoss && !mayBeAmended {
		return ""
	}
	var directories []string
	for _, node := range d.listProcesses("", roleStorage) {
		if node.Site == d.healthy.PrimarySite || slices.Contains(lateNodes, node.Name) {
			directories = append(directories, node.DataDirectory)
		}
	}
	exportPath = filepath.Join(d.ClusterDirectory, "dropped.jsonl")
	d.checkError(d.exportDroppedWrites(d.ctx, report.Generation-1, directories, exportPath))
	return exportPath
}

// startAndRejoin starts targets, rejoins them, and records the report with any amendment from their disks.
func (d *driver) startAndRejoin(targets ...string) {
	d.runDev(append([]string{"start"}, targets...)...)
	d.sleepFor(d.getAsyncAfter())
	d.runCommand("dr", "rejoin")
	final := &record.Promotion{}
	d.recordDuring(record.Event{Kind: record.EventFinalReport, Promotion: final}, func() {
		d.checkError(d.decodeCommand(d.ctx, final, "dr", "report"))
	})
}

// promoteAndExport leaves the old site stopped, with dropped writes on its disks.
func (d *driver) promoteAndExport() {
	stoppedAt, _ := d.losePrimaryInAsync()
	d.exportOldSite(d.promoteAndWait(PromotionRequest{
		Evidence: EvidenceStopTime, StoppedAt: stoppedAt, ExpectedVerdict: record.VerdictPossibleDataLoss,
	}))
}

// disturbRejoin kills a rejoining node and cuts the link while the old site builds replicas from its old disks.
func (d *driver) disturbRejoin() {
	d.promoteAndExport()
	d.runDev("start", d.healthy.PrimarySite)
	d.sleepFor(d.getAsyncAfter())
	d.runCommand("dr", "rejoin", "--no-wait")
	d.runAtRandomOffsets(2*time.Second, func() { d.cutLink(d.getAsyncAfter()) },
		func() { d.killProcesses(d.chooseProcess(d.healthy.PrimarySite, roleStorage).Name) })
	d.waitUntilHealthy()
	d.verifyReplicas()
}

// measureRejoin records the catch-up traffic of a rejoin in which most of the data is unchanged.
func (d *driver) measureRejoin() {
	d.importUnchangedKeys()
	d.waitUntilHealthy()
	d.promoteAndExport()
	start, bytesBefore := record.GetTime(), d.countCatchUpBytes()
	d.startAndRejoin(d.healthy.PrimarySite)
	d.waitUntilHealthy()
	d.checkError(d.appendEvent(start, record.Event{
		Kind: record.EventRejoin, TransferredBytes: d.countCatchUpBytes() - bytesBefore, UnchangedBytes: unchangedKeyCount * unchangedValueSize,
	}))
	d.verifyReplicas()
}

// importUnchangedKeys writes the same incompressible values in every call.
func (d *driver) importUnchangedKeys() {
	var lines bytes.Buffer
	source, value := rand.NewChaCha8([32]byte{}), make([]byte, unchangedValueSize)
	for index := range unchangedKeyCount {
		_, _ = source.Read(value) // ChaCha8.Read never fails.
		d.checkError(json.NewEncoder(&lines).Encode(map[string]any{"key": fmt.Sprint("unchanged/", index), "value_base64": value}))
	}
	path := filepath.Join(d.ClusterDirectory, "unchanged.jsonl")
	d.checkError(os.WriteFile(path, lines.Bytes(), 0o644))
	d.runCommand("import", path)
	d.checkError(os.Remove(path))
}

// countCatchUpBytes returns the bytes of the link's bulk lane so far.
func (d *driver) countCatchUpBytes() (byteCount int64) {
	var link struct {
		Directions []struct {
			TotalBytes map[string]int64 `json:"total_bytes"`
		} `json:"directions"`
	}
	d.checkError(d.decodeCommand(d.ctx, &link, "dev", "link", "status", "--dir", d.ClusterDirectory))
	for _, direction := range link.Directions {
		byteCount += direction.TotalBytes["bulk"]
	}
	return byteCount
}
