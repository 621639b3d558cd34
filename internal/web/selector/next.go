package selector

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/notation"
)

// Data that comes in pages says so outside its rows: with a flag, a token, an address, or a count.
// The names are in lower case, with no prefix and no marks between their words.
var (
	moreFlags  = strings.Fields("hasmore hasnext hasnextpage hasmorepages hasmoreresults moreresults exceededtransferlimit istruncated incompleteresults")
	moreTokens = strings.Fields("nextpagetoken nextcursor nexttoken continuationtoken nextcontinuationtoken nextpage nextoffset")
	moreLinks  = strings.Fields("next nexturl nexturi nextlink nextpageurl nextpageuri nextrecordsurl odatanextlink")
	pageTotals = strings.Fields("totalpages lastpage totalpagecount")
	// A book has pages too, so these count only beside a page's own number or size.
	pageCounts = strings.Fields("pages pagecount numpages nbpages numberofpages")
	pagePlaces = strings.Fields("page currentpage pagenumber pagenum pageno pageindex current perpage pagesize limit offset")

	nameMarks = strings.NewReplacer("_", "", "-", "", "@", "", ".", "")
	pageLink  = regexp.MustCompile(`^(https?://|/|\?)|^[\w./-]+\?\S+=`)
	paging    = regexp.MustCompile(`(?i)page|offset|cursor|skip|startindex`)
)

// signs are what a document says of a next page.
type signs struct {
	hasMore   bool
	hasToken  bool // which some services always send, for a later visit
	addresses []string
}

// goesOn takes any next address for more of the same data, unless the template says that a record is whole.
func (s *Selector) goesOn(root node) bool {
	found := signsIn(root)
	found.hasToken = found.hasToken && s.spec.Whole.Total == "" && s.spec.Whole.Next == ""
	return found.showFirstPage(root) || !s.spec.Whole.File && len(found.addresses) > 0
}

// IsFirstPage reports whether JSON says that it has more rows.
func IsFirstPage(root any) bool { return signsIn(datum{root}).showFirstPage(datum{root}) }

// IsFirstPageOfXML is [IsFirstPage] for a document in UTF-8.
func IsFirstPageOfXML(body []byte) bool {
	root, err := decodeXML(body)
	return err == nil && signsIn(root).showFirstPage(root)
}

// showFirstPage allows that the next of a record with no rows may be another record, unless its address looks like a page's.
func (s signs) showFirstPage(root node) bool {
	if s.hasMore || s.hasToken || slices.ContainsFunc(s.addresses, paging.MatchString) {
		return true
	}
	top, isJSON := root.(datum)
	return len(s.addresses) > 0 && (!isJSON || holdsRows(top.any, 0))
}

func signsIn(root node) (s signs) {
	if document, isXML := root.(*element); isXML {
		s.seek("", envelopeOf(document.children[0]))
		return s
	}
	top := root.(datum).any
	s.seek("", top)
	isList := func(item any) bool { _, is := item.([]any); return is }
	if items, _ := top.([]any); slices.ContainsFunc(items, isList) { // The rows are that list, and what stands beside it is about them.
		for _, item := range items {
			s.seek("", item)
		}
	}
	return s
}

// rowNames are those of the elements that are rows even where there is only one.
var rowNames = strings.Fields("item entry row record member featureMember")

// envelopeOf returns an element as JSON would have it, without its rows.
func envelopeOf(e *element) any {
	if len(e.attributes)+len(e.children) == 0 {
		return e.text
	}
	members, namesakes, links := map[string]any{}, map[string]int{}, []any{}
	for _, child := range e.children {
		namesakes[child.name]++
	}
	for _, inner := range slices.Concat(e.attributes, e.children) {
		switch name := strings.TrimPrefix(localName(inner.name), "@"); {
		case name == "link":
			links = append(links, envelopeOf(inner))
		case namesakes[inner.name] <= 1 && !slices.Contains(rowNames, name):
			members[name] = envelopeOf(inner)
		}
	}
	members["link"] = links
	return members
}

// seek looks at a member and all within it. Of a list it takes only links, since what a row says is about that row.
func (s *signs) seek(name string, value any) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			link, _ := item.(map[string]any)
			if link["rel"] == "next" || link["relation"] == "next" {
				s.seek("next", link)
			}
		}
	case map[string]any:
		s.seekAmong(name, value)
	default:
		text, _ := notation.Text(value)
		switch {
		case slices.Contains(moreFlags, name):
			s.hasMore = s.hasMore || value == true || text == "true" || text == "1"
		case slices.Contains(moreTokens, name):
			s.hasToken = s.hasToken || !isBlank(value) && text != "-1"
		case slices.Contains(moreLinks, name) && pageLink.MatchString(text):
			s.addresses = append(s.addresses, text)
		}
	}
}

func (s *signs) seekAmong(holder string, members map[string]any) {
	counts, isLast := map[string]int{}, false
	var tokens signs
	for key, member := range members {
		name := nameMarks.Replace(strings.ToLower(key))
		if slices.Contains(moreLinks, holder) && (name == "href" || name == "url" || name == "link") {
			name = holder
		}
		text, _ := notation.Text(member)
		if slices.Contains(moreTokens, name) && text != "" {
			tokens.seek(name, member)
		} else {
			s.seek(name, member)
		}
		isLast = isLast || strings.HasPrefix(name, "has") && slices.Contains(moreFlags, name) && (member == false || text == "false")
		if count, err := strconv.Atoi(text); err == nil {
			counts[name] = max(counts[name], count, 1) // Some call their first page 0.
		}
	}
	isStated := func(name string) bool { return counts[name] > 0 }
	isSeveral := func(name string) bool { return counts[name] > 1 }
	hasPages := slices.ContainsFunc(pageTotals, isSeveral) || slices.ContainsFunc(pageCounts, isSeveral) && slices.ContainsFunc(pagePlaces, isStated)
	s.hasMore = s.hasMore || hasPages || isStated("numberreturned") && counts["numberreturned"] < counts["numbermatched"]
	s.hasToken = s.hasToken || tokens.hasToken && !isLast
}

// holdsRows reports whether a value has a list in it, or objects within an inner object, as rows that are keyed by id are.
func holdsRows(value any, depth int) bool {
	object, isObject := value.(map[string]any)
	if !isObject {
		_, isList := value.([]any)
		return isList
	}
	for name, inner := range object {
		if name != "_links" && name != "links" && holdsRows(inner, depth+1) {
			return true
		}
	}
	return depth > 1
}
