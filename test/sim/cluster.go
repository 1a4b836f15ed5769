package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

// ClusterName is the name of every simulated cluster.
const ClusterName = "simulation"

// ControllerCount is the initial number of controllers in each site.
const ControllerCount = 3

// SiteNames are the names of its sites. Site 0 starts as the primary.
var SiteNames = [base.SiteCount]string{"east", "west"}

// Options describe a simulated cluster. Zero fields have defaults.
type Options struct {
	Seed uint64
	// NodeCount is the number of storage nodes in each site. The default is 3.
	NodeCount int
	// ShardCount defaults to 4.
	ShardCount int
	// Settings default to those of production, except that RecoverAfter is 2 s.
	Settings topology.Settings
	// CheckpointSize defaults to 16 KiB, so that checkpoints and the archive are exercised.
	CheckpointSize int
	// MaxArchiveSize is passed to the storage nodes.
	MaxArchiveSize int64
	// FeedPageSize is passed to the storage nodes too.
	FeedPageSize int
	// LargeValueRate is the share of the workload's values that may span messages and image chunks.
	LargeValueRate float64
	// UsesGoroutines runs the parallel steps of the nodes concurrently, as in production. The result is the same.
	UsesGoroutines bool
	// Versions is the first value of each Process.Versions. The cluster is created at its highest version.
	Versions version.Range
	// Log, if set, receives the faults and the logs of all processes.
	Log io.Writer
}

// Cluster is a running simulation.
type Cluster struct {
	Options Options
	// Random is the scenario's source of randomness.
	Random *rand.Rand
	// Processes is indexed by node ID less one.
	Processes []*Process
	Network   Network
	Arbiter   *ArbiterHost
	// Operations holds everything that clients have started, in order.
	Operations []*Operation
	// Bank runs the transactions across tags.
	Bank *Bank
	// confirmedLosses are those of the salvages since the clients' history began.
	confirmedLosses []confirmedLoss
	// earlierLosses precede confirmedLosses.
	earlierLosses []confirmedLoss
	// removalExports is the argument of the last MakePartOptions.
	removalExports RemovalRecorder
	// AllowsRebuilds lets a process discard an intact disk, as it must after a promotion or a retirement.
	AllowsRebuilds bool
	// ObserveRequest, if set, is called when a node receives a write, and its result with the response.
	ObserveRequest func(*command.Request) func(*command.Response)
	// observeLeader, if set, is called when a process sends a report, and before it receives a cross-site frame.
	observeLeader func(*Process)
	// observeDiskLoss, if set, is called before the directory of a storage node is replaced.
	observeDiskLoss func(*Process)
	// HasChangedNodes disables the checks that assume that every storage node is still a member.
	HasChangedNodes bool

	nodes, controllers []*Process

	now        time.Duration
	events     eventHeap
	eventCount uint64
	digest     *xxhash.Digest
	Counts     map[string]int

	Clients           []*client
	hasExpiryClient   bool
	awaitedTransition transition
	transitionProcess *Process
	// appendedAttempts have an Entry. They include the repetitions that are not among Operations.
	appendedAttempts []*Attempt
	// hasDiscardedProcess is set once a request that destroys a disk may be in flight.
	hasDiscardedProcess bool
	// forcedStateIDs has the async states that an operator may have forced.
	forcedStateIDs map[base.StateID]bool
	finalRequests  []proto.Message
	Generation     base.Generation
	generations    map[base.Generation]*generationRecord
	Commits        map[commitScope]*commitRecord
	lastCopies     lastCopyChecker
	snapshots      map[base.Generation]*snapshotRecord
	stores         map[base.StoreID]*storeRecord
}

// Result summarizes a simulation.
type Result struct {
	// Digest covers the time and content of every frame and response.
	Digest   uint64
	Duration time.Duration
	// Counts says how often each fault, mode and response occurred.
	Counts map[string]int
}

// failure unwinds the simulation to Run.
type failure string

// Run starts a cluster and runs scenario. It returns an error that names the seed if a check fails or a
// machine panics.
func Run(options Options, scenario func(*Cluster)) (result Result, err error) {
	c := newCluster(options)
	defer func() {
		result = Result{Digest: c.digest.Sum64(), Duration: c.now, Counts: c.Counts}
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = fmt.Errorf("seed=%d time=%s: %s\n%s", options.Seed, c.now, cause, c.describeCluster())
		default:
			err = fmt.Errorf("seed=%d time=%s: panic: %v\n%s", options.Seed, c.now, cause, debug.Stack())
		}
	}()
	for _, process := range c.Processes {
		c.Schedule(c.DrawDuration(0, 100*time.Millisecond), process.Start)
	}
	scenario(c)
	return result, nil
}

func newCluster(options Options) *Cluster {
	options.NodeCount, options.ShardCount = cmp.Or(options.NodeCount, 3), cmp.Or(options.ShardCount, 4)
	options.CheckpointSize = cmp.Or(options.CheckpointSize, 16<<10)
	if options.Settings == (topology.Settings{}) {
		options.Settings = topology.MakeDefaultSettings()
		options.Settings.RecoverAfter = 2 * time.Second
	}
	c := &Cluster{
		Options: options, Random: rand.New(rand.NewPCG(options.Seed, 0)), digest: xxhash.New(), Counts: map[string]int{},
		generations: map[base.Generation]*generationRecord{}, Commits: map[commitScope]*commitRecord{}, lastCopies: makeLastCopyChecker(), stores: map[base.StoreID]*storeRecord{},
	}
	c.snapshots = map[base.Generation]*snapshotRecord{}
	c.Network, c.Bank = Network{cluster: c}, newBank(c)
	c.Arbiter, c.forcedStateIDs = newArbiterHost(c), map[base.StateID]bool{}
	for _, role := range []topology.Role{topology.RoleStorage, topology.RoleController} {
		count := options.NodeCount
		if role == topology.RoleController {
			count = ControllerCount
		}
		for index := range base.SiteCount * count {
			c.AddProcess(role, base.SiteID(index/count))
		}
	}
	return c
}

// AddProcess adds a stopped process to the cluster file. A running cluster also needs an AddNodeRequest.
func (c *Cluster) AddProcess(role topology.Role, site base.SiteID) *Process {
	prefix, list := "n", &c.nodes
	if role == topology.RoleController {
		prefix, list = "c", &c.controllers
	}
	id := base.NodeID(len(c.Processes) + 1)
	name := fmt.Sprintf("%s%d", prefix, id)
	p := newProcess(c, topology.Node{
		ID: id, Name: name, Rack: name, Role: role, Site: site, StoreSerial: 1,
		Addresses: makeAddresses(name, role),
	})
	c.Processes, *list = append(c.Processes, p), append(*list, p)
	return p
}

// Failf ends the simulation with an error.
func (c *Cluster) Failf(format string, arguments ...any) {
	panic(failure(fmt.Sprintf(format, arguments...)))
}

// Logf writes one line to Options.Log.
func (c *Cluster) Logf(format string, arguments ...any) {
	if c.Options.Log != nil {
		fmt.Fprintf(c.Options.Log, "%10.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// GetProcess returns the process with a node ID.
func (c *Cluster) GetProcess(id base.NodeID) *Process { return c.Processes[id-1] }

// SelectProcesses returns the processes that satisfy isSelected.
func (c *Cluster) SelectProcesses(isSelected func(*Process) bool) []*Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(p *Process) bool { return p.isDecommissioned || !isSelected(p) })
}

// GetSite returns the storage nodes and controllers of site.
func (c *Cluster) GetSite(site base.SiteID) []*Process {
	return c.SelectProcesses(func(p *Process) bool { return p.Spec.Site == site })
}

// GetNodes returns the storage nodes of both sites.
func (c *Cluster) GetNodes() []*Process { return slices.Clip(c.nodes) }

// GetSiteNodes returns the storage nodes of site.
func (c *Cluster) GetSiteNodes(site base.SiteID) []*Process {
	return c.SelectProcesses(func(p *Process) bool { return p.Spec.Site == site && p.Spec.Role == topology.RoleStorage })
}

// GetControllers returns the controllers of both sites.
func (c *Cluster) GetControllers() []*Process { return slices.Clip(c.controllers) }

func (c *Cluster) listSpecs() (specs []topology.Node) {
	for _, process := range c.Processes {
		specs = append(specs, process.Spec)
	}
	return specs
}
