package interfaces_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

const (
	// Requests rotate over keyGroupCount groups, so that they reach every leader.
	keyGroupCount    = 8
	keyCountPerGroup = 3
)

// keyGroup has keyCountPerGroup keys with one tag, and as many without a tag. All hold value.
type keyGroup struct {
	taggedPrefix, untaggedPrefix string
	value                        []byte
	taggedWrites                 []client.Write
	untaggedPuts                 []client.Operation
	// jsonLines has the untagged keys in the format of an import.
	jsonLines []byte
	// snapshot includes the keys.
	snapshot client.Snapshot
}

func (g *keyGroup) getFirstKey() []byte { return g.taggedWrites[0].Key }

func createKeyGroups(b *testing.B, store *client.Client, valueSize int) []keyGroup {
	groups := make([]keyGroup, keyGroupCount)
	for groupIndex := range groups {
		g, name := &groups[groupIndex], fmt.Sprintf("%d-%d", valueSize, groupIndex)
		g.taggedPrefix, g.untaggedPrefix, g.value = "{"+name+"}", name+"/", makeRandomValue(valueSize)
		for index := range keyCountPerGroup {
			g.taggedWrites = append(g.taggedWrites, client.Write{Key: fmt.Append(nil, g.taggedPrefix, index), Value: g.value})
			put := client.NewPut(fmt.Append(nil, g.untaggedPrefix, index), g.value)
			g.untaggedPuts = append(g.untaggedPuts, client.Operation{Transaction: put})
			line, err := json.Marshal(makeWriteObject(put.Writes[0]))
			require.NoError(b, err)
			g.jsonLines = append(append(g.jsonLines, line...), '\n')
		}
		call := timedCall{b, goDriver{store}, store, g}
		call.timeTransaction()
		call.timeBatch()
		var err error
		g.snapshot, err = store.CreateSnapshot(b.Context())
		require.NoError(b, err)
	}
	return groups
}

// BenchmarkInterfaces times one operation at a time, through a node of the primary site and through a proxy. Values
// are incompressible. bench/operations.sh prints the results as a table.
func BenchmarkInterfaces(b *testing.B) {
	f := e2e.Start(b, devcluster.Options{NodeCount: 8, ShardCount: 1024})
	drivers := connectDrivers(f, "east-1")
	for _, named := range connectProxyDrivers(b, f.StartProxy()) {
		drivers = append(drivers, namedDriver{named.driver, named.name + "-proxy"})
	}
	store := drivers[0].driver.(goDriver).Client
	for _, valueSize := range []int{100, client.MaxValueSize} {
		groups := createKeyGroups(b, store, valueSize)
		for _, operation := range benchmarkOperations {
			for _, named := range drivers {
				if operation.isCLIOnly && named.name != "cli" {
					continue
				}
				b.Run(fmt.Sprintf("%dB/%s/%s", valueSize, operation.name, named.name), func(b *testing.B) {
					var durations []time.Duration
					for b.Loop() {
						call := timedCall{b, named.driver, store, &groups[len(durations)%len(groups)]}
						durations = append(durations, operation.timeCall(call))
					}
					slices.Sort(durations)
					b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
				})
			}
		}
	}
}
