package lint

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

// machineDirectories hold the code that the simulation must replay identically from a seed.
var machineDirectories = []string{
	"internal/core", "internal/protocol", "internal/arbiter", "internal/controller", "internal/failover", "internal/node",
	"internal/recovery",
}

// descriptorLimitPackage reads a limit of the process for the storage engine and the listeners. No machine may use it.
const descriptorLimitPackage = "internal/core/fdlimit"

// orderComment starts the comment that must precede an iteration over a map. The reason follows it.
const orderComment = "Order-independent:"

var (
	forbiddenImports   = []string{"net/http", "os", "syscall", "crypto/rand", "golang.org/x/sys", modulePrefix + descriptorLimitPackage}
	forbiddenFunctions = []string{
		"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.Tick",
		"time.NewTimer", "time.NewTicker", "context.WithTimeout", "context.WithDeadline", "(*sync.WaitGroup).Go",
	}
	// addressParsers are the functions of package net that perform no I/O.
	addressParsers = []string{"net.SplitHostPort", "net.JoinHostPort", "net.ParseIP"}
	mapIterators   = []string{"maps.All", "maps.Keys", "maps.Values"}
)

func TestMachinesAreDeterministic(t *testing.T) {
	for path, source := range loadPackages(t) {
		if isWithin(path, machineDirectories...) && path != descriptorLimitPackage {
			for _, violation := range listViolations(source) {
				t.Errorf("%s %s", violation.position, violation.cause)
			}
		}
	}
}

func TestEachKindOfNondeterminismIsFound(t *testing.T) {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax}, "./testdata/nondeterministic")
	require.NoError(t, err)
	var causes []string
	for _, violation := range listViolations(loaded[0]) {
		causes = append(causes, violation.cause)
	}
	assert.Equal(t, []string{
		`imports "os"`, "starts a goroutine", "uses time.Now", "uses the global generator", "depends on map order", "depends on map order",
	}, causes)
}

type violation struct{ position, cause string }

func listViolations(source *packages.Package) (violations []violation) {
	for _, file := range source.Syntax {
		justifiedLines := listJustifiedLines(source.Fset, file, orderComment)
		ast.PreorderStack(file, nil, func(node ast.Node, ancestors []ast.Node) bool {
			position := source.Fset.Position(node.Pos())
			cause := explainExternalInput(source.TypesInfo, node)
			if isMapIteration(source.TypesInfo, node, ancestors) && !justifiedLines[position.Line] {
				cause = "depends on map order"
			}
			if cause != "" {
				violations = append(violations, violation{position.String(), cause})
			}
			return true
		})
	}
	return violations
}

// listJustifiedLines returns the lines that follow a comment with marker.
func listJustifiedLines(fileSet *token.FileSet, file *ast.File, marker string) map[int]bool {
	lines := map[int]bool{}
	for _, comment := range file.Comments {
		if strings.Contains(comment.Text(), marker) {
			lines[fileSet.Position(comment.End()).Line+1] = true
		}
	}
	return lines
}

// explainExternalInput returns how node bypasses env.Environment, or an empty string.
func explainExternalInput(info *types.Info, node ast.Node) string {
	switch node := node.(type) {
	case *ast.ImportSpec:
		if isWithin(strings.Trim(node.Path.Value, `"`), forbiddenImports...) {
			return fmt.Sprintf("imports %s", node.Path.Value)
		}
	case *ast.GoStmt:
		return "starts a goroutine"
	case *ast.Ident:
		function, isFunction := info.Uses[node].(*types.Func)
		if !isFunction {
			return ""
		}
		name := function.FullName()
		if slices.Contains(forbiddenFunctions, name) || strings.HasPrefix(name, "net.") && !slices.Contains(addressParsers, name) {
			return "uses " + name
		}
		if strings.HasPrefix(name, "math/rand") && !strings.HasPrefix(function.Name(), "New") {
			return "uses the global generator"
		}
	}
	return ""
}

// isMapIteration reports whether node ranges over a map, or makes an iterator over one that is not sorted at once.
func isMapIteration(info *types.Info, node ast.Node, ancestors []ast.Node) bool {
	if statement, isRange := node.(*ast.RangeStmt); isRange {
		_, isMap := info.TypeOf(statement.X).Underlying().(*types.Map)
		return isMap
	}
	return slices.Contains(mapIterators, getCalleeName(info, node)) &&
		!strings.HasPrefix(getCalleeName(info, ancestors[len(ancestors)-1]), "slices.Sorted")
}

// getCalleeName returns the qualified name of the function that node calls, or an empty string.
func getCalleeName(info *types.Info, node ast.Node) string {
	if call, isCall := node.(*ast.CallExpr); isCall {
		if callee := typeutil.StaticCallee(info, call); callee != nil {
			return callee.FullName()
		}
	}
	return ""
}
