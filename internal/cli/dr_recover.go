package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/ops/salvage"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// offerTimeout is how long readmit waits for a node that has just started to offer its earlier store.
const offerTimeout = 20 * time.Second

func init() {
	drSubcommands = append(drSubcommands, newRecoverCommand, newImportCommand, newReadmitCommand)
}

// addRecoverFlags adds the flags of the commands that force shards, and connects options to the controller.
func addRecoverFlags(command *cobra.Command, globals *globalFlags, options *failover.RecoverOptions) *coordinatorFlags {
	flags := addCoordinatorFlags(command, globals)
	flags.addOperatorFlag(command)
	command.Flags().StringSliceVar(&options.DeadNodes, "dead-nodes", nil, "storage nodes or sites that never return, separated by commas")
	command.Flags().StringVar(&options.ClusterName, "confirm-nodes-dead", "", "the cluster's name, to confirm that no client can reach those nodes")
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "print the report and change nothing")
	_ = command.MarkFlagRequired("confirm-nodes-dead") // It fails only for an unknown flag.
	options.RetireNodes = func(request *twinkvv1.RetireNodesRequest) error {
		_, err := callAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			return admin.RetireNodes(ctx, request)
		})
		return err
	}
	options.PlaceShards = func(request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
		return placeShards(globals, command, func() (*twinkvv1.PlaceShardsRequest, error) { return request, nil })
	}
	return flags
}

func (g *globalFlags) printRecoveryReport(command *cobra.Command, report *twinkvv1.ShardRecoveryReport) error {
	step := makeStatusStep(command)
	if report.DryRun {
		step = makeStepAfterDryRun(command)
	}
	return g.printResultAndSteps(command, report, []nextStep{step}, func(t *table) {
		addVerdictRows(t, report.Verdict, report.Summary, report.DryRun)
		t.addRow("Dead nodes:", formatList(report.DeadNodes))
		for _, affected := range report.Shards {
			for _, record := range affected.LostRecords {
				t.addRow(fmt.Sprintf("Lost in shard %d:", affected.Shard), record)
			}
		}
		addShardRows(t, report.Shards)
	})
}

func newRecoverCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --dead-nodes NAMES --confirm-nodes-dead CLUSTER_NAME",
		Short: "Force the shards that have permanently lost their majority",
		Long: "Recover keeps each such shard's best surviving log. Writes that only the dead nodes held are lost,\n" +
			"and the dead nodes' disks are never admitted again. If one of those disks is readable, run 'dr import' first.",
		Args: cobra.NoArgs,
	}
	var options failover.RecoverOptions
	flags := addRecoverFlags(command, globals, &options)
	addDataLossFlag(command, &options.ConfirmDataLoss, "delete a running third voter's entries that connect to no surviving replica")
	_ = command.MarkFlagRequired("dead-nodes") // It fails only for an unknown flag.
	command.RunE = func(command *cobra.Command, _ []string) error {
		coordinator, err := flags.newCoordinator(command)
		if err != nil {
			return err
		}
		report, err := coordinator.RecoverShards(options)
		if report == nil {
			return explainRecoveryError(err)
		}
		return errors.Join(globals.printRecoveryReport(command, report), explainRecoveryError(err))
	}
	return command
}

func newImportCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "import DIRECTORY... --confirm-nodes-dead CLUSTER_NAME",
		Short: "Continue the shards that have no majority from stopped or quarantined stores",
		Long: "Import searches each DIRECTORY recursively and changes nothing in it. It copies a shard to a running node\n" +
			"if the shard has no majority and one of these stores has its best log. It never replaces a shard that can serve.\n" +
			"If that replica is damaged, the others supply its unreadable records. Those that none can supply need --confirm-loss.",
		Args: cobra.MinimumNArgs(1),
	}
	var options failover.ImportOptions
	flags := addRecoverFlags(command, globals, &options.RecoverOptions)
	addDataLossFlag(command, &options.ConfirmDataLoss, "import shards of which only a minority of the voters was found")
	command.Flags().StringVar(&options.ConfirmLoss, "confirm-loss", "", "the token of an earlier run whose listed records may be deleted")
	command.RunE = func(command *cobra.Command, directories []string) (err error) {
		if options.Stores, err = readStoppedStores(globals, command, directories); err != nil {
			return err
		}
		coordinator, err := flags.newCoordinator(command)
		if err != nil {
			return err
		}
		surveyor := &replicaSurveyor{globals: globals, context: command.Context(), connections: map[base.NodeID]*grpc.ClientConn{}}
		defer surveyor.closeConnections()
		options.SurveyReplica = surveyor.surveyReplica
		report, err := coordinator.ImportShards(options)
		if report == nil {
			return explainRecoveryError(err)
		}
		return errors.Join(globals.printRecoveryReport(command, report), explainRecoveryError(err))
	}
	return command
}

// replicaSurveyor reads the replicas of running nodes for an import.
type replicaSurveyor struct {
	globals     *globalFlags
	context     context.Context
	connections map[base.NodeID]*grpc.ClientConn
}

func (s *replicaSurveyor) surveyReplica(node *topology.Node, shard base.ShardID) (*kv.SalvageSource, error) {
	if s.connections[node.ID] == nil {
		endpoints, err := s.globals.resolveEndpoints()
		if err != nil {
			return nil, err
		}
		connection, err := salvage.DialNode(endpoints, node.Addresses.GRPC)
		if err != nil {
			return nil, err
		}
		s.connections[node.ID] = connection
	}
	return salvage.SurveySource(salvage.RemoteNode{Context: s.context, Client: adminpb.NewSalvageClient(s.connections[node.ID])}, shard)
}

func (s *replicaSurveyor) closeConnections() {
	for _, connection := range s.connections {
		_ = connection.Close() // The connection has only been read.
	}
}

// readStoppedStores warns about what it cannot read. A missing log cannot make an import look complete.
func readStoppedStores(globals *globalFlags, command *cobra.Command, directories []string) ([]failover.StoppedStore, error) {
	sources, err := globals.environment.FindSources(directories)
	if err != nil {
		return nil, attachExitCode(exitUsage, err)
	}
	var stores []failover.StoppedStore
	for _, source := range sources {
		store, err := reconcile.ReadStoppedStore(source)
		if err != nil {
			fmt.Fprintln(command.ErrOrStderr(), "Warning:", quoteUnprintable(err.Error()))
		}
		if len(store.Logs) > 0 {
			stores = append(stores, store)
		}
	}
	return stores, nil
}

// placeShards sends a new result of buildRequest while the controller is starting, or the offer of a late node is pending.
func placeShards(
	globals *globalFlags, command *cobra.Command, buildRequest func() (*twinkvv1.PlaceShardsRequest, error),
) (response *twinkvv1.OperationResponse, err error) {
	var unknownOutcomeError error
	err = retry.RunAttempts(command.Context(), offerTimeout, func() (isRetryable bool, err error) {
		request, err := buildRequest()
		if err != nil {
			return errors.Is(err, failover.ErrOfferPending), err
		}
		response, err = callAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
			response, err := admin.PlaceShards(ctx, request)
			isRetryable = status.Code(err) == codes.Unavailable
			return response, err
		})
		if hasUnknownOutcome(err) {
			unknownOutcomeError = err
		}
		return isRetryable, err
	})
	return response, keepUnknownOutcome(unknownOutcomeError, err)
}

// probeLateNodes covers the nodes that answer although no controller hears them. Without an unavailable shard, none offers its store.
func probeLateNodes(globals *globalFlags, command *cobra.Command) (runningNodes []uint32, err error) {
	current, _, err := globals.fetchStatus(command.Context())
	if err != nil || !current.Stale && current.GetUnavailableShardCount() == 0 {
		return nil, err
	}
	coordinator, err := (&coordinatorFlags{globalFlags: globals, probeTimeout: failover.DefaultProbeTimeout}).newCoordinator(command)
	if err != nil {
		return nil, err
	}
	runningNodes, err = coordinator.CheckLateNodes()
	return runningNodes, explainRecoveryError(err)
}

func newReadmitCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "readmit NODE...",
		Short: "Continue the shards that a promotion left unavailable, without waiting for their other replica",
		Long: "Such a shard resumes by itself once all nodes that missed the promotion are running again.\n" +
			"Readmit continues it from the named nodes alone. Writes that only an absent node holds are dropped.",
		Args: cobra.MinimumNArgs(1), PostRun: printStatusStep,
	}
	command.Flags().Bool("confirm-exported", false, "has no effect, because a readmitted node keeps its earlier store")
	command.RunE = func(command *cobra.Command, names []string) error {
		response, err := placeShards(globals, command, func() (*twinkvv1.PlaceShardsRequest, error) {
			runningNodes, err := probeLateNodes(globals, command)
			return &twinkvv1.PlaceShardsRequest{LateNodes: names, RunningNodes: runningNodes}, err
		})
		if err != nil {
			return err
		}
		return globals.printResult(command, response, func(t *table) { t.addRow(response.Detail) })
	}
	return command
}
