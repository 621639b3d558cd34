package article

import (
	"regexp"
	"slices"
)

// A variable is one declaration of a custom property that holds a sign, or reads another.
type variable struct {
	name, value string
	selectors   string // of its rule, if they are known
}

var variableName = regexp.MustCompile(`--[^\s,()"']+`)

// signsReadBy returns those that the variables in a value may hold, anywhere on the page.
func (t *tree) signsReadBy(value string) (kinds signKinds) {
	if t.variables == nil {
		var all []variable
		for _, sheet := range t.applied {
			all = append(all, sheet.variables...)
		}
		for _, n := range t.elements {
			all = append(all, t.inlineStyleOf(n).variables...)
		}
		t.variables = signsByName(slices.DeleteFunc(all, t.isUnused))
	}
	for _, name := range variableName.FindAllString(value, -1) {
		kinds |= t.variables[name]
	}
	return kinds
}

// isUnused reports whether each of a declaration's selectors needs a class that no element has.
func (t *tree) isUnused(v variable) bool {
	isMissing := func(c compound) bool { return c.name.kind == '.' && len(t.named(c.name)) == 0 }
	for selector := range splitOutsideBrackets(v.selectors, ",") {
		if !slices.ContainsFunc(slices.Collect(compoundsOf(selector)), isMissing) {
			return false
		}
	}
	return v.selectors != ""
}

// signsByName gives each variable its own signs, and those of the variables that it reads.
func signsByName(all []variable) map[string]signKinds {
	signs, readers := map[string]signKinds{}, map[string][]string{}
	var changed []string
	add := func(name string, kinds signKinds) {
		if kinds&^signs[name] != 0 {
			signs[name], changed = signs[name]|kinds, append(changed, name)
		}
	}
	for _, v := range all {
		add(v.name, quotedSigns(v.value))
		for _, read := range variableName.FindAllString(v.value, -1) {
			readers[read] = append(readers[read], v.name)
		}
	}
	for i := 0; i < len(changed); i++ {
		for _, reader := range readers[changed[i]] {
			add(reader, signs[changed[i]])
		}
	}
	return signs
}
