package internal

import (
	"go/ast"
	"go/token"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Two branches can each take the same letter for a new kind of row. Their merge would compile, and each would read the other's rows.
func TestNoTwoKindsOfRowShareAPrefixOnTheShelf(t *testing.T) {
	prefixes := map[string]string{} // by the name of their constant
	eachFile(t, func(pkg, _ string, file *ast.File) {
		for name, value := range literalsIn(file) {
			switch {
			case pkg == "accounts" && strings.HasSuffix(name, "Section"):
				prefixes[name] = "a" + value
			case pkg == "kernel" && strings.HasSuffix(name, "Table"):
				prefixes[name] = value
			}
		}
	})
	if prefixes["contractSection"] != "ac" || prefixes["questionTable"] != "qq" {
		t.Fatalf("the sections and tables were not found: %v", prefixes)
	}
	for name, prefix := range prefixes {
		for other, longer := range prefixes {
			if name != other && strings.HasPrefix(longer, prefix) {
				t.Errorf("the rows of %s (%q) would pass for those of %s (%q)", other, longer, name, prefix)
			}
		}
	}
}

// literalsIn returns the strings and characters that a file declares, by their names.
func literalsIn(file *ast.File) map[string]string {
	literals := map[string]string{}
	for node := range ast.Preorder(file) {
		spec, isSpec := node.(*ast.ValueSpec)
		for i := 0; isSpec && i < len(spec.Values); i++ {
			if literal, ok := spec.Values[i].(*ast.BasicLit); ok && (literal.Kind == token.STRING || literal.Kind == token.CHAR) {
				literals[spec.Names[i].Name], _ = strconv.Unquote(literal.Value) // It has been parsed.
			}
		}
	}
	return literals
}

func TestNoTwoFieldsOfAStatementShareAKey(t *testing.T) {
	fields := map[string]string{} // by key
	for field := range reflect.TypeFor[record.Statement]().Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
		if other, isTaken := fields[key]; isTaken {
			t.Errorf("%s and %s both have the key %q", other, field.Name, key)
		}
		fields[key] = field.Name
	}
}
