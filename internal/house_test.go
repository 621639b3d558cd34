package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/tallyhall/tallyhall/"

// mayKnow is the table of packages in docs/ARCHITECTURE.md: what each may import
// from this module, besides its own subpackages. The longest matching name applies.
var mayKnow = map[string]string{
	"record":           "signatures sha",
	"sha":              "",
	"signatures":       "",
	"rules/ruling":     "",
	"contract":         "sha rules/ruling web/dfa web/source web/selector web/notation rules/payout rules/globe prefetch",
	"ballot":           "",
	"accounts":         "record contract shelving spending strictjson rules/payout rules/ledger upgrade/stream upgrade/layout prefetch throttle",
	"shelving":         "record",
	"spending":         "record",
	"throttle":         "",
	"rules/count":      "ballot",
	"certificate":      "record contract ballot rules rules/payout upgrade/stream upgrade/layout prefetch",
	"kernel":           "record contract ballot rules certificate shelving spending rules/payout upgrade/stream upgrade/layout prefetch throttle",
	"steering":         "record ballot rules/count certificate kernel spending prefetch",
	"hall":             "record accounts spending contract ballot certificate kernel steering upgrade/stream prefetch throttle",
	"evidence":         "record contract web/dfa web/source",
	"judge":            "record evidence contract certificate kernel web/article web/source",
	"judge/runner":     "record contract certificate kernel judge spending web model durable errand",
	"web":              "config errand fairqueue",
	"config":           "",
	"strictjson":       "",
	"durable":          "",
	"fairqueue":        "",
	"errand":           "",
	"prefetch":         "",
	"known":            "",
	"node/transcripts": "record durable",
	"node/doctor":      "record contract judge web model epoch client node/home node/control store store/archive",
	"model":            "config errand",
	"model/gather":     "",
	"seal":             "record",
	"epoch":            "record contract hall seal strictjson",
	"store/pebblefs":   "durable",
	"order":            "durable signatures store/pebblefs fairqueue",
	"sums":             "record client",
	"store":            "sums sha record seal config durable",
	"book":             "record contract client web/notation web/selector",
	"client":           "record seal strictjson",
	"cli/explain":      "client",
	"api/explorer":     "",
	"api/reference":    "",
	"api/accesslog":    "",
	"api/limit":        "",
	"api/statements":   "record durable upgrade/layout",
	"api/webhook":      "client web durable",
	"api":              "sums record accounts contract ballot certificate kernel spending hall seal epoch client strictjson fairqueue upgrade/legacy",
	"opentree":         "record accounts certificate kernel hall seal api/view",
	"founding":         "record ballot hall seal epoch order node/home strictjson",
	"node":             "sums record accounts contract ballot certificate kernel steering hall seal epoch client judge web model config durable order store api opentree strictjson upgrade/stream prefetch spending",
	"rules/payout":     "rules/ledger",
	"rules/ledger":     "",
	"rules/globe":      "",
	"upgrade/stream":   "record spending",
	"upgrade/legacy":   "record shelving upgrade/stream upgrade/layout",
	"upgrade/layout":   "record",
	"upgrade":          "record accounts ballot hall seal epoch durable order store node api/webhook",
}

// These stand outside a node, and may know anything.
var outside = []string{"lab", "cli", "cmd", "e2e", "examples", "scenarios", "promises", "scripts"}

// Pure packages give the same output for the same input, on every node and in
// the simulator.
var pure = []string{"record", "contract", "ballot", "shelving", "spending", "throttle", "accounts", "rules/count", "certificate", "kernel", "steering", "hall", "judge", "judge/lookout", "web/source", "web/selector", "web/notation", "web/bound", "web/article", "web/index", "web/date", "web/dfa", "web/robots", "upgrade/stream", "upgrade/legacy", "upgrade/layout", "rules/payout", "rules/ledger", "rules/globe", "rules/ruling", "evidence", "prefetch", "signatures", "signatures/lanes", "sha"}

func TestPackagesKnowOnlyWhatTheyMay(t *testing.T) {
	eachFile(t, func(pkg, name string, file *ast.File) {
		room := pkg
		for _, ok := mayKnow[room]; !ok && room != "."; _, ok = mayKnow[room] {
			room = path.Dir(room)
		}
		if room == "." && !under(pkg, outside...) {
			t.Errorf("%s has no place in the house: add it here and to docs/ARCHITECTURE.md", pkg)
		}
		for _, imported := range imports(file) {
			if under(imported, "github.com/cometbft") && !under(pkg, "order", "lab/wrecker") {
				t.Errorf("%s imports CometBFT, which only order and its attacker may", name)
			}
			ours, ok := strings.CutPrefix(imported, module)
			ours = strings.TrimPrefix(ours, "internal/")
			if ok && room != "." && !under(ours, strings.Fields(room+" "+mayKnow[room])...) {
				t.Errorf("%s imports %s, which %s may not know", name, ours, room)
			}
		}
	})
}

func TestTheProtocolIsPure(t *testing.T) {
	clocks := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
	eachFile(t, func(pkg, name string, file *ast.File) {
		if !slices.Contains(pure, pkg) {
			return
		}
		for _, imported := range imports(file) {
			if imported == "net" || under(imported, "os", "syscall", "net/http", "crypto/rand", "log") {
				t.Errorf("%s imports %s", name, imported)
			}
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if x, ok := node.X.(*ast.Ident); ok && x.Name == "time" && slices.Contains(clocks, node.Sel.Name) {
					t.Errorf("%s uses the clock: time.%s", name, node.Sel.Name)
				}
			}
		}
	})
}

// eachFile visits the module's Go files, tests aside.
func eachFile(t *testing.T, visit func(pkg, name string, file *ast.File)) {
	err := filepath.WalkDir("..", func(at string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && at != ".." && (entry.Name()[0] == '.' || entry.Name() == "testdata" || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if !strings.HasSuffix(at, ".go") || strings.HasSuffix(at, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), at, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(filepath.ToSlash(at), "../")
		visit(strings.TrimPrefix(path.Dir(name), "internal/"), name, file)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func imports(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value)
		paths = append(paths, imported)
	}
	return paths
}

// under reports whether pkg is one of the roots, or inside one.
func under(pkg string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(pkg+"/", root+"/") })
}
