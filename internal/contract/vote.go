package contract

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// A Vote is what each site of a subject said to one seat. It reads no terms, so it serves policies with any thresholds and cover.
type Vote struct {
	Voices    []Voice  // one for each of [Brief.Voices]
	KeepsText bool     // in an appeal: its sites bear out the old answer's free text
	Beside    []string // see [Case.Beside]; no ruling reads it

	unpacked *unpackedVote // if it came from [Template.UnpackVote]. Its voices are then shared, and must not be changed.
}

// An unpackedVote holds what is worked out once for all who rule on a vote.
type unpackedVote struct {
	template   *Template
	majority   majority
	rankings   atomic.Pointer[ranking] // the newest
	statements []Answer                // see [Vote.statements]

	// Room for the usual vote.
	different, said [usualSites]Answer
	voices          [usualSites]Voice
}

const usualSites = 3

// editable returns a vote whose voices are the caller's own.
func (v Vote) editable() Vote { return Vote{Voices: slices.Clone(v.Voices), KeepsText: v.KeepsText} }

// A VoiceKind says what a seat has from one site.
type VoiceKind = ruling.Kind

const (
	Silent  = ruling.Silent
	Unheard = ruling.Unheard
	Unclear = ruling.Unclear
	Speaks  = ruling.Speaks
)

// A Link says what became of a link that an appeal's seat did without. A greater one is waited for longer.
type Link uint8

const (
	NoLink      Link = iota
	LinkMissing      // only seats that could all be liars have named it, and its site says that there is no such page
	LinkDown         // any other, whatever its status
)

// A Voice is one site's part of a vote.
//
// Invariant: it has statements only if it [Speaks], and then one to [maxStatements], all different. [Saying] keeps that.
type Voice struct {
	Kind       VoiceKind
	Cause      uint8    // why it is unheard or unclear, as package record numbers that; no ruling reads it
	Without    Link     // the worst of this site's links that were not read; no ruling reads it
	Statements []Answer // its report, and then its doubts
}

const maxStatements = 3

// Saying returns the voice of a site with a report and some doubts, which must be conclusive. With too many it is unclear.
func Saying(report Answer, doubts ...Answer) Voice {
	doubts = slices.Clone(doubts)
	slices.SortFunc(doubts, compareStated)
	doubts = slices.DeleteFunc(slices.CompactFunc(doubts, sameStated), func(a Answer) bool { return sameStated(a, report) })
	if 1+len(doubts) > maxStatements {
		return Voice{Kind: Unclear}
	}
	return Voice{Kind: Speaks, Statements: slices.Insert(doubts, 0, report)}
}

func compareStated(a, b Answer) int { return strings.Compare(a.body.stated, b.body.stated) }
func sameStated(a, b Answer) bool   { return a.body.stated == b.body.stated }

// VoteOf returns the vote in which each site gives one of some answers and the rest are silent, or all give the only one.
// A site is unheard if its answer is the zero value, unclear if that is [SourcesConflict], and silent if it is otherwise inconclusive.
func (c *Case) VoteOf(answers ...Answer) Vote {
	p, _ := c.panel() // If that fails there is no subject, and so no site.
	if len(answers) == 1 {
		answers = slices.Repeat(answers, p.sites())
	}
	voices := make([]Voice, max(p.sites(), len(answers)))
	for i, a := range answers {
		switch {
		case a.IsZero():
			voices[i].Kind = Unheard
		case a == SourcesConflict:
			voices[i].Kind = Unclear
		case a.Inconclusive() == "":
			voices[i] = Saying(a)
		}
	}
	return Vote{Voices: voices}
}

// Speaks reports whether any site is not silent.
func (v Vote) Speaks() bool {
	return slices.ContainsFunc(v.Voices, func(voice Voice) bool { return voice.Kind != Silent })
}

// AddsTo reports whether some site says what it did not in an earlier vote. One that is now silent or unheard adds nothing.
func (v Vote) AddsTo(earlier Vote) bool {
	return !slices.EqualFunc(v.Voices, earlier.Voices, func(is, was Voice) bool {
		return is.Kind == Silent || is.Kind == Unheard || is.Kind == was.Kind && slices.EqualFunc(is.Statements, was.Statements, sameStated)
	})
}

// Mixed reports whether the sites' statements differ, as they do while a correction is passing through them.
func (v Vote) Mixed() bool { return len(v.statements()) > 1 }

// statements returns each different one, in the order of their bytes.
func (v Vote) statements() []Answer {
	if v.unpacked != nil {
		return v.unpacked.statements
	}
	return v.gather(nil)
}

func (v Vote) gather(all []Answer) []Answer {
	for _, voice := range v.Voices {
		all = append(all, voice.Statements...)
	}
	slices.SortFunc(all, compareStated)
	return slices.CompactFunc(all, sameStated)
}

// Without returns the worst of the links that were not read.
func (v Vote) Without() (worst Link) {
	for _, voice := range v.Voices {
		worst = max(worst, voice.Without)
	}
	return worst
}

// LinksUnheard returns the vote with each site that has an unread link taken as unheard, if that link is at least so bad.
func (v Vote) LinksUnheard(least Link) Vote {
	v = v.editable()
	for i, voice := range v.Voices {
		if voice.Without >= least {
			v.Voices[i] = Voice{Kind: Unheard, Without: voice.Without}
		}
	}
	return v
}

// A packed vote is one byte, with the count of its sites and keepsText, and then groups of sites that have something in common.
// A group begins with a number that has a bit for each of its sites, above a tag. Tags 1 to 3 count the statements that
// follow, and a cause follows those for unheard and unclear. A site that is in no group was skipped, as the slowest usually is.
const (
	silentTag  = 0
	unheardTag = 4
	unclearTag = 5
	linkTags   = 5 // plus a [Link]; these sites are in another group too
	tagBits    = 3

	keepsText = 0x80
	skipped   = 1 // the cause of a site that was not waited for
	maxVoices = maxSources + maxPatterns
)

var errNoVote = &Error{Field: "vote", Problem: "is not a packed vote of this template"}

// PackVote returns a vote as the log holds it, with no free text, in at most [MaxAnswer] bytes. It is nil if the vote does not fit.
func (t *Template) PackVote(v Vote) []byte {
	packed := v.pack(make([]byte, 0, 16))
	if len(packed) > MaxAnswer {
		return deflated(packed)
	}
	return appendMarks(packed, v.Beside)
}

func (v Vote) pack(packed []byte) []byte {
	type group struct {
		sites, tag uint64
		body       string
	}
	groups := make([]group, 0, 2*usualSites)
	add := func(groups []group, site int, tag uint64, body string) []group {
		i := slices.IndexFunc(groups, func(g group) bool { return g.tag == tag && g.body == body })
		if i < 0 {
			i, groups = len(groups), append(groups, group{tag: tag, body: body})
		}
		groups[i].sites |= 1 << site
		return groups
	}
	for site, voice := range v.Voices {
		switch {
		case voice.Kind == Unclear:
			groups = add(groups, site, unclearTag, string([]byte{voice.Cause}))
		case voice.Kind != Unheard:
			body := ""
			for _, a := range voice.Statements {
				body += a.body.stated
			}
			groups = add(groups, site, uint64(len(voice.Statements)), body)
		case voice.Cause != skipped:
			groups = add(groups, site, unheardTag, string([]byte{voice.Cause}))
		}
		if voice.Without != NoLink {
			groups = add(groups, site, linkTags+uint64(voice.Without), "")
		}
	}
	packed = append(packed, byte(len(v.Voices)))
	if v.KeepsText {
		packed[0] |= keepsText
	}
	for _, g := range groups {
		packed = append(binary.AppendUvarint(packed, g.sites<<tagBits|g.tag), g.body...)
	}
	if len(v.Voices) == 0 || len(v.Voices) > maxVoices || len(packed) > maxInflated {
		return nil
	}
	return packed
}

// UnpackVote is the inverse of [Template.PackVote]. It refuses any bytes that PackVote would not write, but takes a long vote however it is deflated.
func (t *Template) UnpackVote(b []byte) (Vote, error) {
	b = inflated(b)
	if len(b) == 0 {
		return Vote{}, errNoVote
	}
	known := &unpackedVote{template: t}
	v, room := Vote{Voices: known.voices[:0], KeepsText: b[0]&keepsText != 0, unpacked: known}, known.said[:0]
	for range b[0] &^ keepsText {
		v.Voices = append(v.Voices, Voice{Kind: Unheard, Cause: skipped})
	}
	u := unpacker{rest: string(b[1:])}
	for groups := 0; u.rest != "" && groups <= maxVoices+int(LinkDown); groups++ {
		head := u.unsigned()
		if head == marksHead && t.MarksRows {
			v.Beside = unpackMarks(u.rest)
			break
		}
		said := t.unpackVoice(&u, head&(1<<tagBits-1), room)
		if u.failed {
			return Vote{}, errNoVote
		}
		if n := len(said.Statements); n > 0 {
			said.Statements, room = said.Statements[:n:n], said.Statements[n:]
		}
		for site := range v.Voices {
			switch voice := &v.Voices[site]; {
			case head>>tagBits>>site&1 == 0:
			case said.Without != NoLink:
				voice.Without = said.Without
			default:
				voice.Kind, voice.Cause, voice.Statements = said.Kind, said.Cause, said.Statements
			}
		}
	}
	if string(appendMarks(v.pack(make([]byte, 0, 64)), v.Beside)) != string(b) {
		return Vote{}, errNoVote
	}
	known.statements = v.gather(known.different[:0])
	known.majority = t.majorityOf(v)
	return v, nil
}

func (t *Template) unpackVoice(u *unpacker, tag uint64, statements []Answer) Voice {
	switch {
	case tag == silentTag:
		return Voice{}
	case tag == unheardTag:
		return Voice{Kind: Unheard, Cause: u.take(1)[0]}
	case tag == unclearTag:
		return Voice{Kind: Unclear, Cause: u.take(1)[0]}
	case tag > linkTags:
		return Voice{Without: Link(tag - linkTags)}
	}
	for range tag {
		statements = append(statements, t.unpackStatement(u))
	}
	if u.failed || tag == 1 {
		return Voice{Kind: Speaks, Statements: statements}
	}
	return Saying(statements[0], statements[1:]...)
}

// unpackStatement first tries all the bytes that are left, since most votes end with their only statement.
func (t *Template) unpackStatement(u *unpacker) Answer {
	if a, known := t.memory.statements.find(t, u.rest); known {
		u.rest = ""
		return a
	}
	return t.unpackFields(u, false)
}
