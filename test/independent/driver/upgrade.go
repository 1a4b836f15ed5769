package driver

import (
	"fmt"
	"slices"
)

// restartGracefully follows "Restart node by node" for one process. It then runs the driver's binary.
func (d *driver) restartGracefully(name string) {
	d.runDev("stop", name)
	d.runDev("start", name)
	d.waitForStatus("sync without lagging shards or a Degraded line", func(current status) bool {
		return current.Mode == "sync" && current.LaggingShardCount == 0 && !current.Degraded
	})
}

// restartSomeProcesses restarts a storage node of each site and the controller leader.
func (d *driver) restartSomeProcesses() {
	d.runPlannedOperation("rolling restart", func() {
		d.restartGracefully(d.chooseProcess(d.healthy.SecondarySite, roleStorage).Name)
		d.restartGracefully(d.chooseProcess(d.healthy.PrimarySite, roleStorage).Name)
		d.restartGracefully(d.findControllerLeader())
	})
}

// upgradeCluster follows docs/operating/upgrade.md in a cluster that an earlier release has started.
func (d *driver) upgradeCluster() {
	earlierVersion := d.healthy.ClusterVersion
	d.runPlannedOperation("upgrade", func() {
		for _, p := range slices.Concat(
			d.listProcesses(d.healthy.SecondarySite, roleStorage), d.listProcesses(d.healthy.SecondarySite, roleController),
			d.listProcesses(d.healthy.PrimarySite, roleStorage), d.listProcesses(d.healthy.PrimarySite, roleController), d.listProcesses("", "arbiter"),
		) {
			d.restartGracefully(p.Name)
		}
		d.runCommand("upgrade", "finalize")
		d.waitForStatus(fmt.Sprint("a cluster_version above ", earlierVersion), func(current status) bool { return current.ClusterVersion > earlierVersion })
		d.sleepFor(statusSettleTime)
	})
}
