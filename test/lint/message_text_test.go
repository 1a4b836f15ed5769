package lint

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
)

const (
	// releasedTextFile converts the text of earlier releases to typed fields.
	releasedTextFile = "internal/controller/controlpb/released_text.go"
	// displayComment starts the comment that must precede a statement which inspects a message only in order to print it.
	displayComment = "Display only:"
)

var (
	// messageNames are the string fields and methods, with or without the prefix Get, that hold text for people.
	messageNames = []string{
		"Error", "Message", "Detail", "Summary", "Headline", "Advice", "Refusal", "RebuildReason", "WaitingFor", "Operation", "Evidence",
	}
	// matcherPrefixes start the names of the functions that inspect a text.
	matcherPrefixes = []string{
		"strings.Contains", "strings.Has", "strings.Cut", "strings.Index", "strings.LastIndex", "strings.EqualFold", "strings.Split",
		"strings.Fields", "strings.TrimPrefix", "strings.TrimSuffix", "fmt.Sscan", "regexp.", "(*regexp.Regexp).",
	}
)

// I18. The tools of internal/dev are exempt, because they check the text that users see.
func TestNoDecisionDependsOnMessageText(t *testing.T) {
	for path, source := range loadPackages(t) {
		if !isWithin(path, "internal/dev") {
			for _, position := range listTextDecisions(source) {
				t.Errorf("%s inspects the text of a message; add a typed field or a sentinel error", position)
			}
		}
	}
}

func TestEachKindOfTextDecisionIsFound(t *testing.T) {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax}, "./testdata/textdecisions")
	require.NoError(t, err)
	var lines []int
	for _, position := range listTextDecisions(loaded[0]) {
		lines = append(lines, position.Line)
	}
	assert.Equal(t, []int{9, 10, 12, 13}, lines)
}

func listTextDecisions(source *packages.Package) (positions []token.Position) {
	for _, file := range source.Syntax {
		if ast.IsGenerated(file) || strings.HasSuffix(source.Fset.Position(file.Pos()).Filename, releasedTextFile) {
			continue
		}
		justifiedLines, finder := listJustifiedLines(source.Fset, file, displayComment), messageFinder{source.TypesInfo, map[types.Object]bool{}}
		for node := range ast.Preorder(file) {
			if position := source.Fset.Position(node.Pos()); finder.visitNode(node) && !justifiedLines[position.Line] {
				positions = append(positions, position)
			}
		}
	}
	return positions
}

// messageFinder follows messages through the assignments of one file.
type messageFinder struct {
	info      *types.Info
	variables map[types.Object]bool
}

// visitNode reports whether node inspects a message. A comparison with "" only tests whether there is one.
func (f messageFinder) visitNode(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.AssignStmt:
		for index, value := range node.Rhs {
			if name, isName := node.Lhs[index].(*ast.Ident); isName && f.isMessage(value) {
				f.variables[f.info.ObjectOf(name)] = true
			}
		}
	case *ast.BinaryExpr:
		return (node.Op == token.EQL || node.Op == token.NEQ) &&
			(f.isMessage(node.X) && f.isNonEmptyConstant(node.Y) || f.isMessage(node.Y) && f.isNonEmptyConstant(node.X))
	case *ast.SwitchStmt:
		return node.Tag != nil && f.isMessage(node.Tag)
	case *ast.CallExpr:
		isCalled := func(prefix string) bool { return strings.HasPrefix(getCalleeName(f.info, node), prefix) }
		return slices.ContainsFunc(matcherPrefixes, isCalled) && slices.ContainsFunc(node.Args, f.isMessage)
	}
	return false
}

func (f messageFinder) isMessage(expression ast.Expr) bool {
	if f.info.TypeOf(expression) != types.Typ[types.String] {
		return false
	}
	if call, isCall := expression.(*ast.CallExpr); isCall {
		expression = call.Fun
	}
	switch expression := expression.(type) {
	case *ast.Ident:
		return f.variables[f.info.ObjectOf(expression)]
	case *ast.SelectorExpr:
		return slices.Contains(messageNames, strings.TrimPrefix(expression.Sel.Name, "Get"))
	default:
		return false
	}
}

func (f messageFinder) isNonEmptyConstant(expression ast.Expr) bool {
	value := f.info.Types[expression].Value
	return value != nil && value.ExactString() != `""`
}
