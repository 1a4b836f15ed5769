package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/link"
)

// The fixed names of a local cluster.
const (
	ClusterName = "dev"
	// SiteEast is the primary site at first.
	SiteEast = "east"
	SiteWest = "west"
	// LinkName is the name of the link emulator's process.
	LinkName = "link"
	// TargetAll selects every storage node and controller, and the arbiter.
	TargetAll = "all"
)

// Defaults of Options.
const (
	DefaultNodeCount          = 8
	DefaultControllersPerSite = 3
	DefaultRoundTrip          = 1500 * time.Microsecond
	DefaultLinkMegabits       = 10_000
	maxNodeCount              = 1000
)

// Options describe a new cluster. Every zero field has a default.
type Options struct {
	// BinaryPath is the twinkv executable. The default is the running one.
	BinaryPath string
	// Directory holds the configuration, data and logs. The default is a temporary directory that Stop deletes.
	Directory string
	// Detach lets the processes outlive the caller. Otherwise they end with it, however it ends.
	Detach bool

	// NodeCount is the number of storage nodes, which are split evenly between the sites.
	NodeCount          int
	ControllersPerSite int
	ShardCount         int
	ScatterWidth       int
	// RoundTrip is the delay of the link. A negative value means none.
	RoundTrip    time.Duration
	LinkMegabits int
	// TLS creates certificates, and makes every connection use them.
	TLS bool
	// HasArbiter adds an arbiter, which no fault of the link affects.
	HasArbiter bool
	// Settings take their defaults field by field. LinkBitsPerSecond follows LinkMegabits.
	Settings topology.Settings

	// MaxProcs, CacheSize and ApplyWorkerCount apply to each storage node. Their defaults divide this machine among the nodes.
	MaxProcs         int
	CacheSize        int64
	ApplyWorkerCount int
	// MaxArchiveSize applies to each storage node, and has the default of a cluster file.
	MaxArchiveSize int64
	// Environment holds KEY=VALUE pairs for every server process.
	Environment []string
}

func (o *Options) applyDefaults() (err error) {
	o.NodeCount = cmp.Or(o.NodeCount, DefaultNodeCount)
	o.ControllersPerSite = cmp.Or(o.ControllersPerSite, DefaultControllersPerSite)
	if minimum := base.SiteCount * config.MinStorageNodesPerSite; o.NodeCount < minimum || o.NodeCount > maxNodeCount || o.NodeCount%2 != 0 {
		return fmt.Errorf("NodeCount=%d must be even and between %d and %d", o.NodeCount, minimum, maxNodeCount)
	}
	if o.ControllersPerSite < 0 || o.ControllersPerSite > 7 || o.MaxProcs < 0 {
		return fmt.Errorf("ControllersPerSite=%d must be between 1 and 7, and MaxProcs=%d must be positive", o.ControllersPerSite, o.MaxProcs)
	}
	o.ShardCount = cmp.Or(o.ShardCount, config.DefaultShardCount)
	o.ScatterWidth = cmp.Or(o.ScatterWidth, config.DefaultScatterWidth)
	o.RoundTrip = max(cmp.Or(o.RoundTrip, DefaultRoundTrip), 0)
	o.LinkMegabits = cmp.Or(o.LinkMegabits, DefaultLinkMegabits)
	defaults := topology.MakeDefaultSettings()
	o.Settings.MaxWriteStall = cmp.Or(o.Settings.MaxWriteStall, defaults.MaxWriteStall)
	o.Settings.AsyncAfter = cmp.Or(o.Settings.AsyncAfter, defaults.AsyncAfter)
	o.Settings.AsyncPolicy = cmp.Or(o.Settings.AsyncPolicy, defaults.AsyncPolicy)
	o.Settings.RecoverAfter = cmp.Or(o.Settings.RecoverAfter, defaults.RecoverAfter)
	o.Settings.ClockMargin = cmp.Or(o.Settings.ClockMargin, defaults.ClockMargin)
	o.Settings.RepairAfter = cmp.Or(o.Settings.RepairAfter, defaults.RepairAfter)
	o.Settings.HistoryRetention = cmp.Or(o.Settings.HistoryRetention, defaults.HistoryRetention)
	o.Settings.LinkBudgetPercent = cmp.Or(o.Settings.LinkBudgetPercent, defaults.LinkBudgetPercent)
	o.Settings.LinkBitsPerSecond = cmp.Or(o.Settings.LinkBitsPerSecond, int64(o.LinkMegabits)*config.BitsPerMegabit)
	// With one processor, a blocking fdatasync would hold up the node until the runtime notices it.
	o.MaxProcs = cmp.Or(o.MaxProcs, min(max(runtime.NumCPU()/o.NodeCount, 2), 8))
	o.CacheSize = cmp.Or(o.CacheSize, int64(min(max(2048/o.NodeCount, 8), 256))<<20)
	o.ApplyWorkerCount = cmp.Or(o.ApplyWorkerCount, max(o.MaxProcs/2, 1))
	if o.BinaryPath == "" {
		o.BinaryPath, err = os.Executable()
		return err
	}
	o.BinaryPath, err = filepath.Abs(o.BinaryPath)
	return err
}

// manifest is what a cluster's directory records beyond the cluster file.
type manifest struct {
	BinaryPath         string       `json:"binary_path"`
	IsTemporary        bool         `json:"is_temporary"`
	MaxProcs           int          `json:"max_procs"`
	Environment        []string     `json:"environment"`
	Link               link.Options `json:"link"`
	LinkControlAddress string       `json:"link_control_address"`
	// Shape holds the Options that the cluster was created with.
	Shape string `json:"shape"`
}

// describeShape covers the fields that define the cluster, as opposed to one run of it.
func (o Options) describeShape() string {
	o.BinaryPath, o.Directory, o.Detach = "", "", false
	return fmt.Sprintf("%+v", o)
}

// WasCreatedWith reports whether Start, given options, would create the same kind of cluster. The default scatter
// width and async_after also match the defaults of earlier releases.
func (c *Cluster) WasCreatedWith(options Options) bool {
	earlier, asyncAfter := options, topology.MakeDefaultSettings().AsyncAfter
	if cmp.Or(options.Settings.AsyncAfter, asyncAfter) == asyncAfter {
		earlier.Settings.AsyncAfter = 4 * time.Second
	}
	first := earlier
	if cmp.Or(options.ScatterWidth, config.DefaultScatterWidth) == config.DefaultScatterWidth {
		first.ScatterWidth = 1
	}
	return slices.ContainsFunc([]Options{options, earlier, first}, c.hasShape)
}

func (c *Cluster) hasShape(options Options) bool {
	var defaults Options
	if options.applyDefaults() != nil || defaults.applyDefaults() != nil {
		return false
	}
	// The shape of an earlier release lacks the fields that were added since. Those must have their defaults.
	stored, defaultFields := splitShape(c.manifest.Shape), splitShape(defaults.describeShape())
	isAdded := func(field string) bool {
		return !slices.Contains(stored, field) && slices.Contains(defaultFields, field)
	}
	return slices.Equal(stored, slices.DeleteFunc(splitShape(options.describeShape()), isAdded))
}

// splitShape returns the sorted Name:value fields in a result of describeShape.
func splitShape(shape string) []string {
	return slices.Sorted(strings.FieldsFuncSeq(shape, func(r rune) bool { return strings.ContainsRune(" {}", r) }))
}

// planCluster assigns names, IDs and ports.
func planCluster(options *Options, ports *portReservation) (manifest, *config.Cluster, error) {
	plan := manifest{
		BinaryPath: options.BinaryPath, MaxProcs: options.MaxProcs, Environment: options.Environment, Shape: options.describeShape(),
		Link: link.Options{
			RoundTrip: options.RoundTrip, Megabits: float64(options.LinkMegabits),
			LoopCount: min(max(runtime.NumCPU()/8, 1), 4),
		},
	}
	cluster := &config.Cluster{
		Name: ClusterName, SiteNames: [base.SiteCount]string{SiteEast, SiteWest},
		ShardCount: options.ShardCount, ScatterWidth: options.ScatterWidth, Settings: options.Settings,
	}
	if options.TLS {
		cluster.Security.CertificateDirectory = certificateDirectoryName
	}
	if err := errors.Join(plan.Link.Validate(), ports.assignAddresses(&plan.Link.Address, &plan.LinkControlAddress)); err != nil {
		return manifest{}, nil, err
	}
	if options.HasArbiter {
		cluster.Arbiter = &config.Node{DataDirectory: filepath.Join(dataDirectoryName, config.ArbiterName)}
		if err := ports.assignAddresses(&cluster.Arbiter.Addresses.GRPC, &cluster.Arbiter.Addresses.HTTP); err != nil {
			return manifest{}, nil, err
		}
	}
	countsPerSite := map[topology.Role]int{topology.RoleStorage: options.NodeCount / base.SiteCount, topology.RoleController: options.ControllersPerSite}
	for _, role := range []topology.Role{topology.RoleStorage, topology.RoleController} {
		for i := range base.SiteCount * countsPerSite[role] {
			node := config.Node{CacheSize: options.CacheSize, ApplyWorkerCount: options.ApplyWorkerCount, MaxArchiveSize: options.MaxArchiveSize}
			node.Role, node.Site = role, base.SiteID(i/countsPerSite[role])
			if err := appendNode(cluster, node, plan.Link.Address, ports); err != nil {
				return manifest{}, nil, err
			}
		}
	}
	return plan, cluster, nil
}

// appendNode completes node, which has a role, a site and resources, and adds it to cluster.
func appendNode(cluster *config.Cluster, node config.Node, linkAddress string, ports *portReservation) error {
	prefix := cluster.SiteNames[node.Site] + "-"
	addresses := []*string{&node.Addresses.Peer, &node.Addresses.HTTP}
	node.Addresses.CrossSitePeer = linkAddress
	if node.Role == topology.RoleController {
		prefix += "controller-"
	} else {
		addresses = append(addresses, &node.Addresses.Stream, &node.Addresses.GRPC)
		node.Addresses.CrossSiteStream = linkAddress
	}
	for ordinal := 1; node.Name == "" || cluster.FindNode(node.Name) != nil; ordinal++ {
		node.Name = fmt.Sprint(prefix, ordinal)
	}
	node.ID, node.Rack = 1, node.Name
	if count := len(cluster.Nodes); count > 0 {
		node.ID = cluster.Nodes[count-1].ID + 1
	}
	node.DataDirectory = filepath.Join(dataDirectoryName, node.Name)
	if err := ports.assignAddresses(addresses...); err != nil {
		return err
	}
	cluster.Nodes = append(cluster.Nodes, node)
	return nil
}
