package selector

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/antchfx/xmlquery"
	"github.com/antchfx/xpath"
	"github.com/theory/jsonpath/spec"
)

// ErrOtherForm means that a document is not what a selector was written for. An error message and a
// renamed list match nothing, just as an empty list does, and "no rows" may be an answer that pays.
var ErrOtherForm = errors.New("the data is not of the form that the selector expects")

func lacks(what string) error { return fmt.Errorf("%w: it has no %s", ErrOtherForm, what) }

// checkEmpty is called when a segment has made nothing of some values. That is
// believed only of a list that is empty, or whose items have what a filter compares.
func (s segment) checkEmpty(values []any, w *walk) error {
	if !slices.ContainsFunc(values, func(v any) bool { list, ok := v.([]any); return !ok || len(list) > 0 }) && !s.names() {
		return nil
	}
	isList := false
	for _, value := range values {
		switch value.(type) {
		case []any:
			isList = true
		case map[string]any:
			isList = isList || !s.counts()
		}
	}
	if s.names() || !isList {
		return lacks(s.String())
	}
	items := s.items(values, w)
	for _, path := range s.compared() {
		w.spend(len(items) * len(path) * stepsPerVisit)
		if len(items) > 0 && !anyHas(items, path) && !endsInEmptyLists(items, path) {
			return lacks(strings.Join(path, "."))
		}
	}
	for _, path := range s.measured() {
		isNumber := func(item any) bool { value, _ := member(item, path); _, ok := value.(float64); return ok }
		if len(items) > 0 && !slices.ContainsFunc(items, isNumber) && !endsInEmptyLists(items, path) {
			return lacks("number for " + strings.Join(path, "."))
		}
	}
	for _, f := range s.inner {
		if err := f.checkEmpty(f.listsIn(items, w), w); err != nil {
			return err
		}
	}
	return nil
}

func anyHas(items []any, path []string) bool {
	return slices.ContainsFunc(items, func(item any) bool { _, ok := member(item, path); return ok })
}

// endsInEmptyLists reports whether a path such as alerts[0].level finds nothing only because the lists are empty.
func endsInEmptyLists(items []any, path []string) bool {
	index := slices.IndexFunc(path, func(name string) bool { _, err := strconv.Atoi(name); return err == nil })
	return index > 0 && anyHas(items, path[:index]) && !slices.ContainsFunc(items, func(item any) bool {
		value, _ := member(item, path[:index])
		list, isList := value.([]any)
		return value != nil && (!isList || len(list) > 0)
	})
}

// checkWritten returns an error if a filter, or one within it, may have passed over any item only for how a value is written.
func (s segment) checkWritten(values []any, w *walk) error {
	return cmp.Or(s.checkTypes(values, w), s.checkPairs(values, w), s.checkWithin(values, w))
}

// checkWithin checks the filters within a filter, on the items for which they may decide.
func (s segment) checkWithin(values []any, w *walk) error {
	if len(s.inner) == 0 {
		return nil
	}
	items := s.chosen(values, w)
	for _, f := range s.inner {
		chosen := f.chosen(f.listsIn(items, w), w)
		if err := f.checkWritten([]any{chosen}, w); err != nil {
			return err
		}
	}
	return nil
}

// chosen returns the items that a filter does not rule out by a name, as @.id == 'K' && ... does those of other stations.
func (s segment) chosen(values []any, w *walk) []any {
	items := s.items(values, w)
	if strings.ContainsAny(strings.ReplaceAll(withoutLiterals(s.filter, true), "!=", ""), "|!") {
		return items
	}
	for _, c := range s.comparisons() {
		if c.operator != "==" || !c.isText || isDay.MatchString(c.constant) {
			continue
		}
		w.spend(len(items) * max(len(c.path), 1) * stepsPerVisit / bytesPerFilterStep)
		items = slices.DeleteFunc(items, func(item any) bool {
			value, _ := member(item, c.path)
			name, isText := value.(string)
			return isText && name != c.constant
		})
	}
	return items
}

// checkTypes looks at the members that a filter holds against constants.
func (s segment) checkTypes(values []any, w *walk) error {
	comparisons := s.comparisons()
	if len(comparisons) == 0 {
		return nil
	}
	items, named := s.items(values, w), map[string]bool{}
	for _, c := range comparisons {
		named[c.constant] = named[c.constant] || c.isText // as -99 is, where it means "not measured"
	}
	for _, c := range comparisons {
		w.spend(len(items) * max(len(c.path), 1) * stepsPerVisit / bytesPerFilterStep)
		if c.failsByType(items, named) {
			return lacks("value of the type that the filter gives for " + strings.Join(c.path, "."))
		}
	}
	return nil
}

// checkPairs returns an error if a filter compares two members that would compare otherwise as numbers.
func (s segment) checkPairs(values []any, w *walk) error {
	for _, match := range pair.FindAllStringSubmatch(s.filter, -1) {
		left, right := namesIn(match[1]), namesIn(match[3])
		for _, item := range s.items(values, w) {
			w.spend((len(left) + len(right)) * stepsPerVisit / bytesPerFilterStep)
			a, _ := member(item, left)
			b, _ := member(item, right)
			if isOrder := match[2][0] == '<' || match[2][0] == '>'; isMiscompared(a, b, isOrder) || isMiscompared(b, a, isOrder) {
				return lacks("numbers for both " + strings.Join(left, ".") + " and " + strings.Join(right, "."))
			}
		}
	}
	return nil
}

// isMiscompared finds such as 4 < "1,250", 4 == "4" and "9" < "10", none of which is true to JSONPath.
func isMiscompared(a, b any, isOrder bool) bool {
	text, _ := b.(string)
	if !isFigure(text) {
		return false
	}
	switch a := a.(type) {
	case float64:
		if isOrder {
			return true
		}
		n, ok := markedNumber(text)
		return ok && n == a
	case string:
		if isOrder {
			m, isNumber := markedNumber(a)
			n, ok := markedNumber(text)
			return isNumber && ok && cmp.Compare(m, n) != cmp.Compare(a, text)
		}
	}
	return false
}

// markedNumber reads a short number that may have commas, as "1,250" and "9,5" do.
func markedNumber(text string) (float64, bool) {
	const maxLength = 24
	if len(text) > maxLength {
		return 0, false
	}
	if _, after, _ := strings.Cut(text, ","); len(after) < len("000") {
		return shortNumber(strings.Replace(text, ",", ".", 1))
	}
	return shortNumber(strings.ReplaceAll(text, ",", ""))
}

// items returns all that a segment chooses among.
func (s segment) items(values []any, w *walk) (items []any) {
	for _, value := range values {
		items = append(items, w.children(value)...)
	}
	for i := 0; s.IsDescendant() && i < len(items); i++ {
		items = append(items, w.children(items[i])...)
	}
	return items
}

// errorNames are those under which a service that keeps its form, with an empty list, says why.
var errorNames = []string{"error", "errors", "error_message", "errorMessage"}

func checkNoError(root any) error {
	for _, name := range errorNames {
		switch said, _ := member(root, []string{name}); fmt.Sprint(said) {
		case "<nil>", "", "false", "0", "[]", "map[]":
		default:
			return fmt.Errorf("%w: it reports an error", ErrOtherForm)
		}
	}
	return nil
}

// ErrGoesOn means that a row which is sought, or which should be counted, may be on another page.
var ErrGoesOn = errors.New("it is only one page of the data, and has a next")

// JSON that comes in pages says at its top that there is another: with a flag, a token, or its address.
var (
	moreFlags  = []string{"has_more", "hasMore", "exceededTransferLimit"}
	moreTokens = []string{"next_page_token", "nextPageToken", "next_cursor", "nextCursor"}
	moreLinks  = [][]string{{"next"}, {"next_url"}, {"next_page"}, {"nextPage"}, {"@odata.nextLink"}, {"links", "next"}, {"_links", "next", "href"}}
	pageLink   = regexp.MustCompile(`^(https?://|/|\?)`)
	paging     = regexp.MustCompile(`(?i)page|offset|cursor|skip`)
)

var (
	// byPlace finds a path such as $.results[0].price, which picks one row by its place from the start.
	byPlace = regexp.MustCompile(`^\$(\.\w+|\['[^']*'\])*\[\d+\](\.\w+|\['[^']*'\]|\[\d+\])*$`)
	// byName finds one such as $.day.hours.
	byName = regexp.MustCompile(`^\$(\.\w+|\['[^']*'\])*$`)
)

// PicksOneRow reports whether what a selector has matched stays the same, whatever a next page holds. Rows within it might go on.
func (s Spec) PicksOneRow(values []any) bool {
	return byPlace.MatchString(s.Path) && len(values) == 1 && !holdsRows(values[0], 0)
}

// IsFirstPage reports whether JSON says that it has more rows. The next of a record with no rows is another record,
// unless its address looks like a page's.
func IsFirstPage(root any) bool {
	next := nextAddresses(root)
	return hasMore(root) || len(next) > 0 && (holdsRows(root, 0) || slices.ContainsFunc(next, paging.MatchString))
}

func checkIsLast(root any, path string, values []any) error {
	goesOn := hasMore(root) || len(nextAddresses(root)) > 0
	if !goesOn || (Spec{Path: path}).PicksOneRow(values) || byName.MatchString(path) && !IsFirstPage(root) {
		return nil
	}
	return ErrGoesOn
}

// holdsRows reports whether a value has a list in it, or objects within an inner object, as rows that are keyed by id are.
func holdsRows(value any, depth int) bool {
	object, isObject := value.(map[string]any)
	for name, inner := range object {
		if name != "_links" && holdsRows(inner, depth+1) {
			return true
		}
	}
	_, isList := value.([]any)
	return isList || isObject && depth > 1
}

func hasMore(root any) bool {
	top, _ := root.(map[string]any)
	return slices.ContainsFunc(moreFlags, func(name string) bool { return top[name] == true }) ||
		slices.ContainsFunc(moreTokens, func(name string) bool { token, _ := top[name].(string); return token != "" })
}

func nextAddresses(root any) (addresses []string) {
	top, _ := root.(map[string]any)
	for _, path := range moreLinks {
		value, _ := member(top, path)
		if address, _ := value.(string); pageLink.MatchString(address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// names reports whether a segment picks members by name, and counts whether it picks items by number.
func (s segment) names() bool  { return selectsBy[spec.Name](s) }
func (s segment) counts() bool { return selectsBy[spec.Index](s) || selectsBy[spec.SliceSelector](s) }

func selectsBy[S spec.Selector](s segment) bool {
	return slices.ContainsFunc(s.Selectors(), func(selector spec.Selector) bool { _, ok := selector.(S); return ok })
}

const (
	quotedName = `"(?:[^"\\]|\\.)*"`
	pathStep   = quotedName + `|-?\d+`
	memberPath = `@((?:\[(?:` + pathStep + `)\])*)`
	constant   = `(` + quotedName + `|-?\d[\d.e+-]*|true|false)`
)

var (
	memberName = regexp.MustCompile(pathStep)
	// These find a member in a filter as the library prints it, with what is on either side.
	operand = regexp.MustCompile(`([=<>] )?` + memberPath + `( [=<>!]|,)?`)
	measure = regexp.MustCompile(`(\d [<>]=? )?` + memberPath + `( [<>]=? -?\d)?`)
	against = regexp.MustCompile(memberPath + `( [=!<>]=?|,) ` + constant + `|` + constant + ` ([=!<>]=?) ` + memberPath)

	pair = regexp.MustCompile(memberPath + ` ([=!<>]=?) ` + memberPath)
)

// compared returns the members whose values a segment's filters look at. One that is only tested for may well be absent.
func (s segment) compared() [][]string { return s.members(operand) }

// measured returns those that are to be more or less than a number, which a text such as "4" never is.
func (s segment) measured() [][]string { return s.members(measure) }

func (s segment) members(inUse *regexp.Regexp) (paths [][]string) {
	for _, match := range inUse.FindAllStringSubmatch(s.filter, -1) {
		if match[1]+match[3] != "" {
			paths = append(paths, namesIn(match[2]))
		}
	}
	return paths
}

// An innerFilter is one such as days[?@.mm >= 1] within another, where @ is something else.
type innerFilter struct {
	paths [][]string // with a wildcard between each and the next
	segment
}

// filterMark finds a text, a member with a filter on it, any other filter, or a bracket.
var filterMark = regexp.MustCompile(quotedName + `|@(?:\[(?:` + pathStep + `|\*)\])*\[\?|\[\?|\[|\]`)

// splitFilter takes the filters within a segment's filter out of its text, and leaves a wildcard for each.
func splitFilter(text string) (outer string, inner []innerFilter) {
	var kept, depth, from int
	var member string
	own := strings.Index(text, "?")
	for _, at := range filterMark.FindAllStringIndex(text, -1) {
		switch mark := text[at[0]:at[1]]; {
		case mark[0] == '"':
		case mark != "]":
			if depth > 0 {
				depth++
			} else if strings.HasSuffix(mark, "?") && at[0] > own {
				depth, from, member = 1, at[1]-len("[?"), mark
			}
		case depth > 1:
			depth--
		case depth == 1:
			outer, kept, depth = outer+text[kept:from]+"[*]", at[1], 0
			if member[0] == '@' {
				filter, deeper := splitFilter(text[from:kept])
				inner = append(inner, innerFilter{pathsIn(member), segment{Segment: spec.Child(spec.Wildcard()), filter: filter, inner: deeper}})
			}
		}
	}
	if outer += text[kept:]; strings.Count(withoutLiterals(outer, true), "?") != 1 {
		return "", nil
	}
	return outer, inner
}

// listsIn returns what an inner filter chooses from. An item may well have none.
func (f innerFilter) listsIn(items []any, w *walk) (lists []any) {
	for i, path := range f.paths {
		if i > 0 {
			items = f.items(lists, w)
		}
		lists = nil
		w.spend(len(items) * max(len(path), 1) * stepsPerVisit / bytesPerFilterStep)
		for _, item := range items {
			switch value, _ := member(item, path); value.(type) {
			case []any, map[string]any:
				lists = append(lists, value)
			}
		}
	}
	return lists
}

var nameOrWildcard = regexp.MustCompile(pathStep + `|\*`)

// pathsIn splits a path such as @["days"][*]["hours"] at its wildcards.
func pathsIn(path string) (paths [][]string) {
	from := 0
	for _, at := range nameOrWildcard.FindAllStringIndex(path, -1) {
		if path[at[0]] == '*' {
			paths, from = append(paths, namesIn(path[from:at[0]])), at[1]
		}
	}
	return append(paths, namesIn(path[from:]))
}

func namesIn(path string) []string {
	names := memberName.FindAllString(path, -1)
	for i := range names {
		if name, err := strconv.Unquote(names[i]); err == nil { // or it is an index
			names[i] = name
		}
	}
	return names
}

// A comparison holds a member against a text or a number. To JSONPath the two are never equal, and in no order.
type comparison struct {
	path     []string
	operator string // a comma if the constant is a pattern
	constant string
	isText   bool
}

func (s segment) comparisons() (all []comparison) {
	for _, match := range against.FindAllStringSubmatch(s.filter, -1) {
		path, operator, constant := match[1]+match[6], match[2]+match[5], match[3]+match[4]
		text, err := strconv.Unquote(constant)
		if err == nil {
			constant = text
		}
		all = append(all, comparison{namesIn(path), strings.TrimSpace(operator), constant, err == nil})
	}
	return all
}

func (c comparison) isPattern() bool  { return c.operator == "," }
func (c comparison) isEquality() bool { return c.operator == "==" || c.operator == "!=" }

// failsByType reports whether items may have failed a comparison only by how they are written. It is charged
// little for each item, so it looks only at the start of a text.
func (c comparison) failsByType(items []any, named map[string]bool) bool {
	number, isNumber := shortNumber(c.constant)
	if !c.isText {
		parsed, err := strconv.ParseFloat(c.constant, 64)
		number, isNumber = parsed, err == nil
	}
	isBool := !c.isText && !isNumber
	byDate := c.isText && !c.isPattern() && beginsAsDate(c.constant) && (!c.isEquality() || isDay.MatchString(c.constant))
	var hasText, hasNumber, hasBool, misses, hasFigure, hasDate bool
	for _, item := range items {
		switch value, _ := member(item, c.path); value := value.(type) {
		case string:
			hasText = hasText || value != ""
			isDate := byDate && beginsAsDate(value)
			hasDate = hasDate || isDate
			hasFigure = hasFigure || !isDate && isFigure(value) && (len(value) > maxName || !named[value])
			if !c.isText && c.isEquality() {
				n, ok := shortNumber(value)
				misses = misses || isNumber && ok && n == number || isBool && strings.EqualFold(value, c.constant)
			}
		case float64:
			hasNumber = true
			misses = misses || c.isText && isNumber && value == number
		case bool:
			hasBool = true
			misses = misses || c.isText && c.constant == strconv.FormatBool(value)
		}
	}
	switch {
	case byDate:
		return hasFigure || hasNumber || hasText && !hasDate
	case isBool:
		return misses || !hasBool && (hasText || hasNumber)
	case c.isEquality():
		return misses
	case c.isText:
		return hasNumber && !hasText
	}
	return hasFigure
}

// shortNumber reads such as "06" and "6.0". A longer number, or one with an exponent, can take a thousand times as long.
func shortNumber(text string) (float64, bool) {
	const maxDigits = 18
	if len(text) > maxDigits || !isFigure(text) || strings.Trim(text, "0123456789.+- ") != "" {
		return 0, false
	}
	n, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	return n, err == nil
}

// isFigure finds a text such as "06.4", "1,250" or "4 mm". One such as "NA" is meant to be in no order.
func isFigure(text string) bool {
	const maxSigns = 3
	signs := 0
	for _, r := range text {
		if '0' <= r && r <= '9' {
			return true
		}
		if signs++; signs > maxSigns || r < utf8.RuneSelf && unicode.IsLetter(r) {
			break
		}
	}
	return false
}

// beginsAsDate finds a text such as "2027-01-04", which is in order only with its like.
func beginsAsDate(text string) bool {
	return len(text) >= len("2027-01") && text[4] == '-' && strings.Trim(text[:4], "0123456789") == "" && strings.Trim(text[5:7], "0123456789") == ""
}

// isDay tells a date from a name such as "2027-0012".
var isDay = regexp.MustCompile(`^\d{4}-[01]\d-[0-3]\d`)

func member(value any, path []string) (_ any, ok bool) {
	for _, name := range path {
		switch inside := value.(type) {
		case map[string]any:
			value, ok = inside[name]
		case []any:
			i, err := strconv.Atoi(name)
			if i < 0 {
				i += len(inside)
			}
			if ok = err == nil && 0 <= i && i < len(inside); ok {
				value = inside[i]
			}
		default:
			ok = false
		}
		if !ok {
			return nil, false
		}
	}
	return value, true
}

// columnsIn returns the columns that a selector compares or picks.
func columnsIn(segments []segment) (columns []string) {
	for _, s := range segments {
		for _, path := range s.compared() {
			columns = append(columns, path[:min(len(path), 1)]...)
		}
		if name, ok := s.Selectors()[0].(spec.Name); ok {
			columns = append(columns, string(name))
		}
	}
	return columns
}

// checkColumns holds even if some rows match. Every row has every column, so one that is absent is not merely optional.
func checkColumns(header, columns []string) error {
	for _, column := range columns {
		if !slices.ContainsFunc(header, func(name string) bool { return strings.TrimSpace(name) == column }) {
			return lacks("column " + column)
		}
	}
	return nil
}

// checkHeader tells a table with no rows from a line of words.
func checkHeader(header []string, segments []segment) error {
	columns := columnsIn(segments)
	if len(columns) == 0 && (len(header) == 1 || strings.HasPrefix(header[1], " ")) {
		return lacks("table")
	}
	return checkColumns(header, columns)
}

const xmlName = `[\pL_][\pL\pN_.:-]*`

var (
	// leadingSteps splits an XPath such as count(/rain/day[mm > 0]) into /rain, /day and [mm > 0].
	leadingSteps = regexp.MustCompile(`^(?:[a-z-]+ ?\( ?)*((?://?` + xmlName + `)*?)(//?` + xmlName + `)(?:((?: ?\[[^\[\]]*\])+)|[\[) ]|/[@*]|/text\(|$)`)
	// xmlOperand finds a name or a path in a predicate, with what is on either side.
	xmlOperand = regexp.MustCompile(`([<>]=?|=)? ?([/@\pL_][/@\pL\pN_.:-]*|\B\.\B) ?([<>(,]|!?=)?`)
	// xmlStep finds the step at the start of a path, and its predicates.
	xmlStep = regexp.MustCompile(`^(//?(?:@?` + xmlName + `|\*))((?: ?\[[^\[\]]*\])*)`)
	calls   = regexp.MustCompile(`^(?:[a-z-]+ ?\( ?)*`)
	// conversion finds what stands for an element's own value.
	conversion = regexp.MustCompile(`\b(?:number|string|normalize-space) ?\(([^()]+)\)|/text\(\)`)
	// negation finds a condition that an absent name meets.
	negation = regexp.MustCompile(`\bnot ?\((?:[^()]|\([^()]*\))*\)`)
	// xmlText finds each text, with any sign on either side that something is to be more or less than it.
	xmlText = regexp.MustCompile(`([<>]=?\s*)?(?:'([^']*)'|"([^"]*)")(\s*[<>])?`)
	// innerStep finds a step with predicates of its own, inside the last predicate that has begun.
	innerStep = regexp.MustCompile(`^((?:[^\[\]]|\[[^\[\]]*\])*)\[(?:([^\[\]]*) and)? ?(` + xmlName + `(?:/` + xmlName + `)*)((?: ?\[[^\[\]]*\])+)`)
	// leadingChoice finds the name with which predicates such as [name = 'gust' and value >= 1] begin.
	leadingChoice = regexp.MustCompile(`^ ?\[ ?(@?` + xmlName + ` ?= ?(?:'[^']*'|"[^"]*")) ?(?:and |\])`)
	// plainChoice finds a predicate such as [@id = 'K'].
	plainChoice = regexp.MustCompile(`^\[ ?@?` + xmlName + ` ?= ?(?:'[^']*'|"[^"]*") ?\]$`)
)

// xmlOperands returns what predicates compare, and which of those are to be more or less than something.
func xmlOperands(predicates string) (compared, measured []string) {
	for range 2 { // as in number(rain/text())
		predicates = conversion.ReplaceAllString(predicates, "$1")
	}
	for _, match := range xmlOperand.FindAllStringSubmatch(strings.ReplaceAll(predicates, "text()", "."), -1) {
		name, beside := match[2], match[1]+match[3]
		if beside == "" || match[3] == "(" || name[0] == '/' || slices.Contains([]string{"and", "or", "div", "mod"}, name) {
			continue
		}
		compared = append(compared, name)
		if strings.ContainsAny(beside, "<>") {
			measured = append(measured, name)
		}
	}
	return compared, measured
}

// checkOrdered refuses such as date >= '2027-01-04'. XPath 1.0 orders only numbers, so that is never true.
func checkOrdered(path string) error {
	for _, match := range xmlText.FindAllStringSubmatch(path, -1) {
		if _, err := strconv.ParseFloat(match[2]+match[3], 64); err != nil && match[1]+match[4] != "" {
			return fmt.Errorf("%w: XPath can say only of numbers which is more; compare dates in `where`", ErrOtherForm)
		}
	}
	return nil
}

// mayBeEmpty are the roots of the documents that are known to be lists, even with no items.
var mayBeEmpty = []string{"rss", "feed", "RDF"}

// finds reports whether a path matches anything, if it is one that can be asked.
func finds(path string, document *xmlquery.Node, m *meter) (found, asked bool) {
	expression, err := xpath.Compile(path)
	return err == nil && expression.Select(&navigator{*xmlquery.CreateXPathNavigator(document), m, 1}).MoveNext(), err == nil
}

// A step is one of those with which an XPath begins. Its paths have no predicates.
type step struct{ parent, item, predicates string }

func stepsOf(bare string) (steps []step) {
	rest, parent := bare[len(calls.FindString(bare)):], ""
	for {
		match := xmlStep.FindStringSubmatch(rest)
		if match == nil || strings.HasPrefix(rest[len(match[0]):], "(") {
			break
		}
		steps = append(steps, step{parent, parent + match[1], match[2]})
		rest, parent = rest[len(match[0]):], parent+match[1]
	}
	if len(steps) > 0 && isSum(bare) && !strings.HasPrefix(strings.TrimSpace(rest), "[") {
		steps[len(steps)-1].predicates += "[. > 0]" // What is added up must be a number too.
	}
	return steps
}

// chosenParent returns a step's parent, with its predicate if that is a plain choice in the path as it was written.
func (s step) chosenParent(written []step) string {
	for _, w := range written {
		if w.item == s.parent && plainChoice.MatchString(w.predicates) {
			return s.parent + w.predicates
		}
	}
	return s.parent
}

func isSum(bare string) bool { return strings.Contains(calls.FindString(bare), "sum") }

const xmlFigure = "[not(number(.) = number(.)) and translate(., '0123456789', '') != string(.)]"

// checkFigures returns an error if any item has a text such as "1,250" where an XPath orders numbers.
func checkFigures(path, bare string, document *xmlquery.Node, m *meter) error {
	written := stepsOf(path)
	for _, s := range stepsOf(bare) {
		_, measured := xmlOperands(s.predicates)
		for _, name := range measured {
			if found, _ := finds(s.chosenParent(written)+s.item[len(s.parent):]+"/"+name+xmlFigure, document, m); found {
				return lacks("number in every " + name)
			}
		}
	}
	return nil
}

// checkSteps returns an error if a step's items are there and none has what the step compares. So it does if the
// items are not there though their parents are rows, which have other members. One parent that is chosen by an attribute
// is no row, and may be an empty list unless it has other items.
func checkSteps(path, bare string, document *xmlquery.Node, m *meter) error {
	exists := func(path string) bool { found, asked := finds(path, document, m); return found || !asked }
	amongRows := isSum(bare)
	for _, s := range stepsOf(bare) {
		if !exists(s.item) {
			if chosen := s.chosenParent(stepsOf(path)); !isSum(bare) && s.predicates == "" && strings.Contains(chosen, "[@") &&
				exists(chosen) && !exists(chosen+"[2]") && !exists(chosen+"/*[local-name() = 'error' or name() = name(following-sibling::*)]") {
				return nil
			}
			isAddedAttribute := isSum(bare) && strings.HasPrefix(s.item[len(s.parent):], "/@")
			if s.parent != "" && (amongRows && exists(s.parent+"/*") || isAddedAttribute && exists(s.parent+"/@*") || exists(s.parent+"[2]/*")) {
				return lacks(s.item)
			}
			return nil
		}
		compared, measured := xmlOperands(negation.ReplaceAllString(s.predicates, "true()"))
		for _, name := range compared {
			if !exists(s.item + "/" + name) {
				return lacks(name)
			}
		}
		for _, name := range measured {
			if !exists(s.item + "/" + name + "[number(.) = number(.)]") {
				return lacks("number for " + name)
			}
		}
		amongRows = amongRows || s.predicates != ""
	}
	return nil
}

// checkInner checks a predicate within a predicate, so /r/at[day[mm >= 1]] as if it were /r/at/day[mm >= 1]. There may be no days.
func checkInner(path, bare string, foundNothing bool, document *xmlquery.Node, m *meter) error {
	flatten := func(path string) (items, predicates string) {
		match := innerStep.FindStringSubmatch(path)
		if match == nil {
			return "", ""
		}
		outer := strings.TrimSpace(match[1][len(calls.FindString(match[1])):])
		if choice := "[" + match[2] + "]"; plainChoice.MatchString(choice) {
			outer += choice
		}
		return outer + "/" + match[3], match[4]
	}
	items, predicates := flatten(path)
	bareItems, barePredicates := flatten(bare)
	path, bare = items+predicates, bareItems+barePredicates
	steps := stepsOf(bare)
	if len(steps) == 0 {
		return nil
	}
	if choice := leadingChoice.FindStringSubmatch(predicates); choice != nil && !strings.Contains(barePredicates, " or ") {
		items += "[" + choice[1] + "]"
	}
	_, measured := xmlOperands(barePredicates)
	for _, name := range measured {
		if found, _ := finds(items+"/"+name+xmlFigure, document, m); found {
			return lacks("number in every " + name)
		}
	}
	if hasItems, _ := finds(steps[len(steps)-1].item, document, m); hasItems && foundNothing {
		return checkSteps(path, bare, document, m)
	}
	return nil
}

// checkXML returns an error if a document lacks the parent of the items that an XPath
// begins with, or has other items in their place.
func checkXML(bare string, document *xmlquery.Node, m *meter) error {
	exists := func(path string) bool { found, asked := finds(path, document, m); return found || !asked }
	steps := leadingSteps.FindStringSubmatch(bare)
	if steps == nil {
		steps = []string{"", "", "/*[local-name() != 'html' and local-name() != 'error']", ""}
	}
	parent, item := steps[1], steps[1]+steps[2]
	compared, _ := xmlOperands(steps[3])
	compared = slices.DeleteFunc(compared, func(name string) bool { return name == "." })
	root := document.SelectElement("*")
	isFeed := root != nil && slices.Contains(mayBeEmpty, root.Data)
	isEmptyList := func() bool {
		return isFeed || root != nil && strings.TrimSpace(root.InnerText()) == "" && len(root.Attr) == 0 && root.SelectElement("*") == nil
	}
	hasOtherItems := func() bool {
		return slices.ContainsFunc(compared, func(name string) bool { return exists(parent + "/*/" + name) }) ||
			!isFeed && exists(parent+"/*[name() = name(following-sibling::*)]")
	}
	switch {
	case exists(item):
	case parent != "" && !strings.HasPrefix(parent, "//"):
		if !exists(parent) || exists(parent+"/*[local-name() = 'error']") || hasOtherItems() {
			return lacks(item)
		}
	case !strings.HasPrefix(item, "//") || !isEmptyList():
		return lacks(item)
	}
	return nil
}
