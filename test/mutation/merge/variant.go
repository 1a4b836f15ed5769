package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"slices"
	"strings"
)

// selectorFormat is the file that the overlay adds to each mutated package. It takes the package's name.
const selectorFormat = `package %s

import "os"

var activeMutation = os.Getenv("TWINKV_MUTATION")
`

type sourceFile struct {
	path, text string
	syntax     *ast.File
}

// variant is the body that one mutation gives a function of file.
type variant struct {
	mutationName string
	file         *sourceFile
	function     *ast.FuncDecl
	body         string
}

func parseFile(path string) (*sourceFile, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	// With a FileSet for each call, equal texts have equal positions.
	syntax, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	return &sourceFile{path, string(text), syntax}, err
}

func (f *sourceFile) getText(start, end token.Pos) string {
	return f.text[start-f.syntax.FileStart : end-f.syntax.FileStart]
}

// findVariants returns nothing unless variants can express every difference between f and mutated.
func (f *sourceFile) findVariants(mutationName string, mutated *sourceFile) (variants []variant) {
	if len(f.syntax.Decls) != len(mutated.syntax.Decls) {
		return nil
	}
	for index, declaration := range f.syntax.Decls {
		mutatedText := mutated.getText(mutated.syntax.Decls[index].Pos(), mutated.syntax.Decls[index].End())
		if mutatedText == f.getText(declaration.Pos(), declaration.End()) {
			continue
		}
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction || !canForwardArguments(function) {
			return nil
		}
		statements, hasSameSignature := strings.CutPrefix(mutatedText, f.getText(function.Pos(), function.Body.Lbrace+1))
		if !hasSameSignature {
			return nil
		}
		variants = append(variants, variant{mutationName, f, function, "{" + statements})
	}
	return variants
}

func canForwardArguments(function *ast.FuncDecl) bool {
	isUnnamed := func(field *ast.Field) bool {
		return len(field.Names) == 0 || slices.ContainsFunc(field.Names, func(name *ast.Ident) bool { return name.Name == "_" })
	}
	return function.Type.TypeParams == nil && !slices.ContainsFunc(function.Type.Params.List, isUnnamed) &&
		(function.Recv == nil || !isUnnamed(function.Recv.List[0]))
}

// insertVariants returns the text of f with variants appended. The original lines keep their numbers.
func (f *sourceFile) insertVariants(variants []variant) string {
	slices.SortStableFunc(variants, func(a, b variant) int { return int(a.function.Pos() - b.function.Pos()) })
	var originals, copies strings.Builder
	position := f.syntax.FileStart
	for index, current := range variants {
		function := current.function
		suffix := fmt.Sprint("Mutation", index)
		fmt.Fprintf(&originals, "%s if activeMutation == %q { %s };",
			f.getText(position, function.Body.Lbrace+1), current.mutationName, formatTailCall(function, function.Name.Name+suffix))
		position = function.Body.Lbrace + 1
		fmt.Fprintln(&copies, f.getText(function.Pos(), function.Name.End())+suffix+f.getText(function.Name.End(), function.Body.Lbrace)+current.body)
	}
	return originals.String() + f.getText(position, f.syntax.FileEnd) + copies.String()
}

// formatTailCall returns statements that call calleeName with the receiver and the parameters of function, and return.
func formatTailCall(function *ast.FuncDecl, calleeName string) string {
	var arguments []string
	for _, field := range function.Type.Params.List {
		for _, name := range field.Names {
			arguments = append(arguments, name.Name)
		}
		if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
			arguments[len(arguments)-1] += "..."
		}
	}
	call := calleeName + "(" + strings.Join(arguments, ", ") + ")"
	if function.Recv != nil {
		call = function.Recv.List[0].Names[0].Name + "." + call
	}
	if function.Type.Results == nil {
		return call + "; return"
	}
	return "return " + call
}
