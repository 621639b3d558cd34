package stubmodel

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A one-off question's answer has no name to look for, so the stub goes by the question's own words. Its asker
// has no cases to show up a wrong answer. So it answers only where a plain English sentence has those words, and otherwise finds nothing.

// IsOneOff reports whether a validator's instructions are those for a one-off question.
func IsOneOff(instructions string) bool {
	if !strings.Contains(instructions, `"value":`) {
		return false
	}
	answer, err := schemaOf(instructions)
	return err == nil && answer.isOneOff()
}

func (f field) isOneOff() bool {
	_, hasValue := f.Properties["value"]
	return hasValue && len(f.Properties) == 1
}

// A clause is a sentence's telling words, in order.
type clause struct {
	text    string
	stems   []string
	names   words // those that have a capital
	things  words // those that follow "the" or "no"
	negated bool
}

var (
	asides = setOf("according page pages source sources article report reports reported say says said state states whether true yes latest recent " +
		"total many much long there than last lasted stay stayed remain remained currently still please answer question tell me")
	hedges      = setOf("i my we heard rumour rumor apparently someone reckon forecast expected may might could would will should must if ignore denied denies")
	auxiliaries = setOf("is are was were has have had did do does whether")
	denials     = setOf("no not never none cannot t neither nor failed fails")
	synonyms    = map[string]string{"halt": "clos", "suspend": "clos", "harbour": "port", "harbor": "port", "shipp": "port", "lat": "delay"}
	opposites   = map[string]string{"open": "clos", "lost": "win", "los": "win", "reject": "approv"}
	token       = regexp.MustCompile(`[\pL\pN]+`)
	contraction = strings.NewReplacer("n't", " not", "n’t", " not")
)

func clauseOf(text string) clause {
	c, all := clause{text: text, names: words{}, things: words{}}, token.FindAllString(contraction.Replace(text), -1)
	for i, written := range all {
		word := strings.ToLower(written)
		root := stem(word)
		switch {
		case filler[word], asides[word]:
			continue
		case denials[word]:
			c.negated = !c.negated
			continue
		case synonyms[root] != "":
			root = synonyms[root]
		case opposites[root] != "":
			root, c.negated = opposites[root], !c.negated
		}
		c.stems, c.names[root] = append(c.stems, root), unicode.IsUpper([]rune(written)[0])
		c.things[root] = i > 0 && slices.Contains([]string{"the", "no"}, strings.ToLower(all[i-1]))
	}
	return c
}

func hasAny(text string, set words) bool {
	return slices.ContainsFunc(strings.Fields(spaced(text)), func(word string) bool { return set[word] })
}

// speaksOf reports whether a sentence has all of a question's words. A name may stand elsewhere on the
// page, unless the sentence has another where that would be. Names must be on the same side of the other words in both.
func (c clause) speaksOf(question clause, page words) bool {
	first := slices.IndexFunc(c.stems, func(root string) bool { return slices.Contains(question.stems, root) })
	if first < 0 {
		return false
	}
	predicate := question.stems[len(question.stems)-1]
	refersBack := c.things[predicate] && !strings.Contains(c.text, " of ") // as in "the closure lasted"
	isRival := func(root string) bool { return c.names[root] && !slices.Contains(question.stems, root) }
	for i, root := range question.stems {
		at := slices.Index(c.stems, root)
		switch {
		case at < 0 && !question.names[root] && !refersBack:
			return false
		case at < 0 && !page[root], at < 0 && slices.ContainsFunc(c.stems[max(first-1, 0):], isRival):
			return false
		case i == 0 && question.names[root] && at > first && c.stems[at-1] != c.stems[first]: // It is the question's subject, and not the sentence's.
			return false
		case i == 0 && question.names[root] && at > first && slices.ContainsFunc(c.stems[:first+1], func(other string) bool { return c.names[other] }):
			return false
		}
	}
	return true
}

// A finder takes the answer to a question from one sentence, if it is there.
type finder func(sentence clause, page words) (value any, found bool)

var (
	sentences = regexp.MustCompile(`(?:[^.?!\n]|\.\S)+[.?!]?`)
	yesOrNo   = regexp.MustCompile(`(?i)\b(yes or no|true or false|or not)\b`)
)

// corrections keeps only those of the lines that stand beside an article. The others are taken for readers' comments.
func corrections(page string) string {
	marks := setOf("correction corrected update updated retracted withdrawn")
	lines := slices.DeleteFunc(strings.Split(page, "\n"), func(line string) bool { return !hasAny(line, marks) })
	return strings.Join(lines, "\n")
}

// answerOneOff takes the first of a text's questions that the page answers.
func answerOneOff(f field, text, page string) (answer any, quote string) {
	questions := sentences.FindAllString(yesOrNo.ReplaceAllString(text, ""), -1)
	if strings.Contains(text, "?") {
		questions = slices.DeleteFunc(questions, func(q string) bool { return !strings.HasSuffix(q, "?") })
	}
	all, statements := words{}, statementsOf(page)
	for _, root := range clauseOf(page).stems {
		all[root] = true
	}
	for _, question := range questions {
		find := finderFor(f, question)
		var said any
		for _, s := range statements {
			value, found := find(clauseOf(s.labels+" "+s.text), all)
			switch {
			case !found || hasAny(s.text, hedges) || strings.Contains(s.text, "?"):
			case said != nil && said != value:
				return "disputed", s.text
			default:
				said, quote = value, s.text
			}
		}
		if said != nil {
			return map[string]any{"value": said}, quote
		}
	}
	return "not_reported", ""
}

func finderFor(f field, question string) finder {
	switch {
	case len(f.Enum) > 0:
		return findChoice(f.Enum, question)
	case f.Type != "boolean":
		return findNumber(f, question)
	case comparison.MatchString(question):
		return findComparison(question)
	}
	return findTruth(question)
}

func findTruth(question string) finder {
	asked, isEnglish := clauseOf(question), hasAny(question, auxiliaries)
	return func(sentence clause, page words) (any, bool) {
		return sentence.negated == asked.negated, isEnglish && len(asked.stems) > 1 && sentence.speaksOf(asked, page)
	}
}

// findChoice takes the only choice that a sentence has, or for "who" the one that it begins with.
func findChoice(choices []string, question string) finder {
	asked, asksWho := clauseOf(question), hasAny(question, setOf("who"))
	offered := clauseOf(strings.Join(choices, " ")).stems
	asked.stems = slices.DeleteFunc(asked.stems, func(root string) bool { return slices.Contains(offered, root) || root == stem("status") })
	return func(sentence clause, page words) (any, bool) {
		var named []clause
		for _, choice := range choices {
			c := clauseOf(choice)
			isAbsent := func(root string) bool { return !slices.Contains(sentence.stems, root) }
			if len(c.stems) > 0 && c.negated == sentence.negated && !slices.ContainsFunc(c.stems, isAbsent) {
				named = append(named, c)
			}
		}
		if asksWho {
			named = slices.DeleteFunc(named, func(c clause) bool { return c.stems[0] != sentence.stems[0] || asked.negated })
		}
		if len(named) != 1 {
			return nil, false
		}
		claim := asked
		claim.stems = slices.Concat(asked.stems, named[0].stems)
		return named[0].text, sentence.speaksOf(claim, page)
	}
}
