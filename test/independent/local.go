package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/puvela/twinkv/test/independent/driver"
	"github.com/puvela/twinkv/test/independent/recorder"
)

type localOptions struct {
	// directory receives cluster/ and record/.
	directory    string
	clusterFlags []string
	// earlierBinaryPath, unless empty, starts the cluster, which the first scenario upgrades.
	earlierBinaryPath string
	transferRate      int
	load              recorder.Options
	faults            driver.Options
}

func (o localOptions) getRecordDirectory() string { return filepath.Join(o.directory, "record") }

// recordLocalCluster starts a cluster, records it while the driver injects faults, and stops it.
func recordLocalCluster(ctx context.Context, options localOptions) (err error) {
	load, faults := options.load, options.faults
	faults.ClusterDirectory, faults.RecordDirectory = filepath.Join(options.directory, "cluster"), options.getRecordDirectory()
	faults.ConfigPath = filepath.Join(faults.ClusterDirectory, "client.toml")
	load.ConfigPath, load.Directory = faults.ConfigPath, faults.RecordDirectory
	load.BinaryPath, load.Restrictions = faults.BinaryPath, &recorder.Restrictions{}
	load.Transfers = recorder.NewTransfers(options.transferRate)
	faults.Restrictions, faults.Transfers = load.Restrictions, load.Transfers
	if err := errors.Join(os.MkdirAll(options.directory, 0o755), os.Mkdir(faults.RecordDirectory, 0o755)); err != nil {
		return err
	}
	starter := faults.Operator
	starter.BinaryPath, faults.StartsWithUpgrade = cmp.Or(options.earlierBinaryPath, faults.BinaryPath), options.earlierBinaryPath != ""
	if _, err := starter.RunCommand(ctx, append([]string{"dev", "up", "--detach", "--arbiter", "--dir", faults.ClusterDirectory}, options.clusterFlags...)...); err != nil {
		return err
	}
	defer func() {
		_, stopError := faults.RunCommand(context.WithoutCancel(ctx), "dev", "down", "--dir", faults.ClusterDirectory)
		err = errors.Join(err, stopError)
	}()
	if load.FollowsFeed {
		if _, err := starter.RunCommand(ctx, "settings", "set", "--feed-retention", "24h"); err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancel(ctx)
	driverResult := make(chan error)
	go func() {
		err := driver.InjectFaults(ctx, faults)
		stop()
		driverResult <- err
	}()
	err = recorder.Record(ctx, load)
	stop()
	return errors.Join(err, <-driverResult)
}
