package internal

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// sharedTypes may be global, though they change inside. Nothing that one user puts there can reach another.
var sharedTypes = []string{
	"sync.Pool",        // lends memory, which its borrower clears
	"regexp.Regexp",    // keeps only what follows from its pattern,
	"strings.Replacer", // or its pairs
	"time.Location",
	module + "internal/web/dfa.Regexp",
	module + "internal/contract.Answer", // the inconclusive ones, which have no template and have their JSON already
}

// sharedGlobals are the only others. No hall's state reaches any.
var sharedGlobals = []string{
	"record.appenders",    // the encoder of each Go type, as encoding/json keeps them
	"signatures.expanded", // decoded public keys. A hall leaves signatures to its host.
	"signatures.minusBase",
	"contract.asked", "contract.today", "contract.siteVariable", "judge.nothingToRead", // constants, whose memory or template is nil
}

// What a process shares is in no checkpoint, and a second hall in a test cannot be spared it. So each cache must have an owner.
func TestPurePackagesHaveNoMutableGlobals(t *testing.T) {
	fset := token.NewFileSet()
	files, imports := listPure(t, fset)
	for _, pkg := range pure {
		for _, name := range mutableGlobals(t, fset, files[pkg], imports) {
			if !slices.Contains(sharedGlobals, name) {
				t.Errorf("%s is a global that can change; make it a field of whatever uses it", name)
			}
		}
	}

	planted, err := parser.ParseFile(fset, "planted.go", `package planted
		import ("sync"; "sync/atomic")
		type memo[V any] struct{ slots []struct{ sync.Mutex; value V } }
		var (
			locked, swapped = new(memo[int]), [4]atomic.Pointer[int]{}
			filled, emptied, constant = map[int]int{}, map[int]int{}, map[int]int{1: 2}
			counted struct{ n int }
			lent sync.Pool
		)
		func use() { filled[constant[1]] = 1; delete(emptied, 1); counted.n++; lent.Put(1) }`, 0)
	if err != nil {
		t.Fatal(err)
	}
	want := []string{"planted.counted", "planted.emptied", "planted.filled", "planted.locked", "planted.swapped"}
	if got := mutableGlobals(t, fset, []*ast.File{planted}, imports); !slices.Equal(got, want) {
		t.Errorf("of those that were planted it finds %v; want %v", got, want)
	}
}

// listPure returns the files of each pure package, and an importer of all that they need.
func listPure(t *testing.T, fset *token.FileSet) (map[string][]*ast.File, types.Importer) {
	args := []string{"list", "-export", "-deps", "-f", `{{.ImportPath}} {{.Export}} {{join .GoFiles " "}}`}
	for _, pkg := range pure {
		args = append(args, "./"+pkg)
	}
	listed, err := exec.Command("go", args...).Output()
	if err != nil {
		t.Fatal(err)
	}
	exports, files := map[string]string{}, map[string][]*ast.File{}
	for line := range strings.Lines(string(listed)) {
		fields := strings.Fields(line)
		exports[fields[0]] = fields[1]
		pkg := strings.TrimPrefix(fields[0], module+"internal/")
		if !slices.Contains(pure, pkg) {
			continue
		}
		for _, name := range fields[2:] {
			file, err := parser.ParseFile(fset, filepath.Join(pkg, name), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			files[pkg] = append(files[pkg], file)
		}
	}
	return files, importer.ForCompiler(fset, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })
}

// mutableGlobals returns, in order, the variables of a package that some statement writes, or that hold a lock or an atomic value.
// Many goroutines run this code, so whatever it changes through a pointer needs one of those.
func mutableGlobals(t *testing.T, fset *token.FileSet, files []*ast.File, imports types.Importer) (names []string) {
	info := &types.Info{Uses: map[*ast.Ident]types.Object{}}
	pkg, err := (&types.Config{Importer: imports}).Check(files[0].Name.Name, fset, files, info)
	if err != nil {
		t.Fatal(err)
	}
	written := map[types.Object]bool{}
	for _, file := range files {
		for node := range ast.Preorder(file) {
			for _, target := range writtenBy(node) {
				written[info.Uses[rootOf(target)]] = true
			}
		}
	}
	for _, name := range pkg.Scope().Names() {
		if v, ok := pkg.Scope().Lookup(name).(*types.Var); ok && (written[v] || isSynchronised(v.Type(), map[types.Type]bool{})) {
			names = append(names, pkg.Name()+"."+name)
		}
	}
	return names
}

func writtenBy(node ast.Node) []ast.Expr {
	switch node := node.(type) {
	case *ast.AssignStmt:
		return node.Lhs
	case *ast.IncDecStmt:
		return []ast.Expr{node.X}
	case *ast.CallExpr:
		if name, ok := node.Fun.(*ast.Ident); ok && slices.Contains([]string{"delete", "clear", "copy"}, name.Name) && len(node.Args) > 0 {
			return node.Args[:1]
		}
	}
	return nil
}

// rootOf returns the a of a.b[c], or nil.
func rootOf(e ast.Expr) *ast.Ident {
	switch e := ast.Unparen(e).(type) {
	case *ast.Ident:
		return e
	case *ast.SelectorExpr:
		return rootOf(e.X)
	case *ast.IndexExpr:
		return rootOf(e.X)
	case *ast.SliceExpr:
		return rootOf(e.X)
	case *ast.StarExpr:
		return rootOf(e.X)
	}
	return nil
}

func isSynchronised(of types.Type, seen map[types.Type]bool) bool {
	if of = types.Unalias(of); seen[of] {
		return false
	}
	seen[of] = true
	switch of := of.(type) {
	case *types.Named:
		pkg := of.Obj().Pkg()
		if pkg == nil || slices.ContainsFunc(sharedTypes, func(name string) bool { return strings.HasSuffix("/"+name, "/"+pkg.Path()+"."+of.Obj().Name()) }) {
			return false
		}
		return under(pkg.Path(), "sync") || isSynchronised(of.Underlying(), seen)
	case *types.Struct:
		return slices.ContainsFunc(slices.Collect(of.Fields()), func(field *types.Var) bool { return isSynchronised(field.Type(), seen) })
	case *types.Chan:
		return true
	case interface{ Elem() types.Type }:
		return isSynchronised(of.Elem(), seen)
	}
	return false
}
