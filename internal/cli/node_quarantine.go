package cli

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/ops/adminclient"
	"github.com/puvela/twinkv/internal/ops/quarantine"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/storage/datadir"
)

// rebuildCheckTimeout covers the time that the controller needs to notice a stopped node, and its shards to do without it.
const rebuildCheckTimeout = 10 * time.Second

const rebuildCheckInterval = 200 * time.Millisecond

// purgeLockTimeout covers the 10 s for which a node keeps a quarantined store open after its rejoin.
const purgeLockTimeout = 15 * time.Second

func newNodeRebuildCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "rebuild NAME", Short: "Quarantine the store of a stopped storage node, so that its next start copies all its shards", Args: cobra.ExactArgs(1),
		Long: "Run it on the node's machine, with the cluster file. It deletes nothing, and fails unless both sites have every shard\n" +
			"without this node. Until an upgrade is finalized, the earlier binary can then run the node again.",
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		file, self, err := findStorageNode(globals, arguments[0])
		if err != nil {
			return err
		}
		owner := datadir.Owner{ClusterName: file.Name, NodeID: uint16(self.ID)}
		path, err := quarantine.QuarantineStore(self.DataDirectory, owner, func() (cluster quarantine.Cluster, refusal error) {
			deadline := time.Now().Add(rebuildCheckTimeout)
			err := retry.PollUntil(command.Context(), rebuildCheckInterval, func() (bool, error) {
				cluster, refusal = fetchQuarantineFacts(command.Context(), globals)
				refusal = cmp.Or(refusal, cluster.CheckRebuild(self.Name))
				return refusal == nil || time.Now().After(deadline), nil
			})
			return cluster, cmp.Or(refusal, err)
		})
		if err != nil {
			return err
		}
		return globals.PrintResult(command, map[string]string{"quarantine_path": path}, func(t *cmdutil.Table) {
			t.AddRow("moved the store to " + path + "; start " + self.Name + " to rebuild it")
		})
	}
	return command
}

func newNodePurgeCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "purge NAME", Short: "Delete the quarantined stores of a storage node", Args: cobra.ExactArgs(1),
		Long: "Run it on the node's machine, with the cluster file. It keeps a store that may hold the only copy of an acknowledged write.",
	}
	var confirmation string
	cmdutil.AddDataLossFlag(command, &confirmation, "delete stores that may hold the only copy of an acknowledged write")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		file, self, err := findStorageNode(globals, arguments[0])
		if err != nil {
			return err
		}
		if confirmation != "" && confirmation != file.Name {
			return cmdutil.NewUsageError("--confirm-data-loss=%q: this cluster is %q", confirmation, file.Name)
		}
		var cluster quarantine.Cluster
		err = quarantine.WaitForUnlockedStores(command.Context(), self.DataDirectory, purgeLockTimeout)
		if err == nil && confirmation == "" {
			cluster, err = fetchQuarantineFacts(command.Context(), globals)
		}
		if err != nil {
			return err
		}
		paths, err := quarantine.PurgeStores(self.DataDirectory, cluster, confirmation != "")
		return errors.Join(err, globals.PrintResult(command, map[string][]string{"deleted_paths": append([]string{}, paths...)}, func(t *cmdutil.Table) {
			for _, path := range paths {
				t.AddRow("deleted " + path)
			}
		}))
	}
	return command
}

func findStorageNode(globals *cmdutil.Globals, name string) (*config.Cluster, *config.Node, error) {
	file, path, err := globals.LoadClusterFile()
	if err != nil {
		return nil, nil, err
	}
	node := file.FindNode(name)
	if node == nil || node.Role != topology.RoleStorage {
		return nil, nil, cmdutil.NewUsageError("%s has no [[node]] with name=%q", path, name)
	}
	return file, node, nil
}

func fetchQuarantineFacts(ctx context.Context, globals *cmdutil.Globals) (quarantine.Cluster, error) {
	current, endpoints, err := globals.FetchStatus(ctx)
	if err != nil || current.Stale {
		return quarantine.Cluster{}, err
	}
	connection, err := endpoints.Dial(endpoints.Addresses[0])
	if err != nil {
		return quarantine.Cluster{}, err
	}
	defer connection.Close()
	mapContext, cancel := context.WithTimeout(ctx, adminclient.CallTimeout)
	defer cancel()
	shardMap, err := twinkvv1.NewKVClient(connection).GetShardMap(mapContext, &twinkvv1.GetShardMapRequest{Generation: math.MaxUint32})
	if err != nil {
		return quarantine.Cluster{}, err
	}
	checkLosses := func(store *twinkvv1.CheckPurgeRequest) error {
		_, err := adminclient.Call(ctx, globals.MakeAdminClient(), func(ctx context.Context, admin twinkvv1.AdminClient) (struct{}, error) {
			return struct{}{}, checkStoreLosses(ctx, admin, current, store)
		})
		return err
	}
	return quarantine.Cluster{ID: base.ClusterID(shardMap.ClusterId), Status: current, CheckLosses: checkLosses}, nil
}

func checkStoreLosses(ctx context.Context, admin twinkvv1.AdminClient, current *twinkvv1.Status, store *twinkvv1.CheckPurgeRequest) error {
	if _, err := admin.CheckPurge(ctx, store); status.Code(err) != codes.Unimplemented {
		return err
	}
	// The node or the controller leader runs a binary of cluster version 4, as after the rollback of an upgrade.
	history, err := admin.GetHistory(ctx, &twinkvv1.GetHistoryRequest{})
	if err != nil {
		return err
	}
	if history.Stale {
		return errors.New("no controller leader answers")
	}
	return metadata.ConvertAudit(current.Generation, history.Events).CheckPurge(store)
}
