package internal

import (
	"go/ast"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
)

// An auditor reads the files that docs/PROTOCOL.md lists, so a rule in any other file would go unread.
func TestTheAuditListIsComplete(t *testing.T) {
	files, named := filesOfTheHall(t), map[string]int{}
	for _, row := range auditRows(t) {
		for _, pattern := range row.patterns {
			matches := slices.DeleteFunc(slices.Clone(files[row.pkg]), func(name string) bool {
				isMatch, _ := path.Match(pattern, name)
				return !isMatch
			})
			if len(matches) == 0 {
				t.Errorf("the audit list names %s/%s, which is no source file of the hall or of what it imports", row.pkg, pattern)
			}
			for _, name := range matches {
				named[path.Join(row.pkg, name)]++
			}
		}
	}
	for _, pkg := range slices.Sorted(maps.Keys(files)) {
		for _, name := range files[pkg] {
			if rows := named[path.Join(pkg, name)]; rows != 1 {
				t.Errorf("%s/%s is named %d times under \"The files to audit\" in docs/PROTOCOL.md, want once", pkg, name, rows)
			}
		}
	}
}

// An auditRow is some files of one package.
type auditRow struct {
	pkg      string
	patterns []string
}

// auditRows reads the list's tables. A row has packages in its first cell, and their files, or "all", in its second.
func auditRows(t *testing.T) (rows []auditRow) {
	_, section, _ := strings.Cut(prose(t, "../docs/PROTOCOL.md"), "\n### The files to audit\n")
	section, _, _ = strings.Cut(section, "\n#")
	for line := range strings.Lines(section) {
		cells := strings.Split(line, "|")
		if len(cells) < 3 {
			continue
		}
		patterns := firstGroups("`(.+?)`", cells[2])
		if strings.TrimSpace(cells[2]) == "all" {
			patterns = []string{"*.go"}
		}
		for _, pkg := range firstGroups("`(.+?)`", cells[1]) {
			rows = append(rows, auditRow{pkg, patterns})
		}
	}
	return rows
}

// filesOfTheHall returns, by package, the source files of the hall and of all that it imports from this module, directly or not.
func filesOfTheHall(t *testing.T) map[string][]string {
	files, uses := map[string][]string{}, map[string][]string{}
	eachFile(t, func(pkg, name string, file *ast.File) {
		files[pkg] = append(files[pkg], path.Base(name))
		for _, imported := range imports(file) {
			if ours, ok := strings.CutPrefix(imported, module); ok {
				uses[pkg] = append(uses[pkg], strings.TrimPrefix(ours, "internal/"))
			}
		}
	})
	reached := map[string][]string{}
	for queue := []string{"hall"}; len(queue) > 0; queue = queue[1:] {
		if pkg := queue[0]; reached[pkg] == nil {
			reached[pkg], queue = files[pkg], append(queue, uses[pkg]...)
		}
	}
	return reached
}
