package driver

import (
	"strconv"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

// waitForAsyncAcknowledgments returns a second after the recorder's first acknowledgment in the current async state.
func (d *driver) waitForAsyncAcknowledgments() {
	d.waitForStatus("an acknowledgment in async", func(current status) bool {
		stateID, err := record.LoadHighestStateID(d.RecordDirectory)
		return err == nil && current.Mode == "async" && stateID >= current.StateID
	})
	d.sleepFor(time.Second)
}

// losePrimaryInAsync returns the true stop time, and flags of "dr fence" that mistake the link cut for the stop.
func (d *driver) losePrimaryInAsync() (stoppedAt time.Time, falseEvidence [][]string) {
	syncStateID := d.waitForStatus("mode sync", func(current status) bool { return current.Mode == "sync" }).StateID
	d.separateSites(func() {
		falseEvidence = [][]string{
			{"--highest-acked-state-id", strconv.FormatUint(syncStateID, 10)},
			{"--primary-stopped-at", time.Now().UTC().Format(time.RFC3339Nano)},
		}
		d.waitForAsyncAcknowledgments()
		stoppedAt = d.stopPrimarySite()
	})
	return stoppedAt, falseEvidence
}

// enterRefutedEvidence tries evidence that the Go clients and the proxy have contradicted, and then the true one.
func (d *driver) enterRefutedEvidence() {
	stoppedAt, falseEvidence := d.losePrimaryInAsync()
	for _, flags := range falseEvidence {
		d.expectRefusal(record.EventFalseEvidence, "the evidence is refused",
			append([]string{"dr", "fence", "--confirm-primary-fenced", d.healthy.ClusterName}, flags...)...)
	}
	d.followRunbook(PromotionRequest{Evidence: EvidenceStopTime, StoppedAt: stoppedAt, ExpectedVerdict: record.VerdictPossibleDataLoss})
}

// enterUnrefutedEvidence promotes with false evidence that only the old site's disks contradict. It starts that site
// before the export, and tries to rejoin it.
func (d *driver) enterUnrefutedEvidence() {
	d.Restrictions.RestrictToSite(d.healthy.PrimarySite)
	d.sleepFor(d.getOutageDuration()) // The requests of the Go clients and the proxy end.
	stoppedAt, falseEvidence := d.losePrimaryInAsync()
	report := d.promoteAndWait(PromotionRequest{
		Evidence: evidenceFalse, FalseEvidence: falseEvidence[d.drawInteger(len(falseEvidence))], StoppedAt: stoppedAt,
	})
	d.Restrictions.RestrictToSite("")
	d.runDev("start", d.healthy.PrimarySite)
	d.waitForStatus("an amended verdict and unexported nodes", func(current status) bool {
		return current.Promotion.Amended && len(current.Promotion.UnexportedNodes) > 0
	})
	d.expectRefusal(record.EventAccident, "dr reconcile", "dr", "rejoin")
	d.rejoinOldSite(report)
}
