package accounts

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// A result never changes, so a question that got no answer is followed by new ones: one retry, and one ruling by its
// policy's adjuster. Each is as of the first question of the chain, and the books copy the rest, so whoever asks can spoil nothing.
//
// Invariant: a retry never uses up the ruling, nor a ruling the retry, and all the follow-ups of one claim are paid as one.

// followedFor is for how long after its end a question can be followed.
const followedFor = 366 * 24 * time.Hour

// A Lack says in what way a question got no answer.
type Lack uint8

const (
	NoVerdict    Lack = iota + 1 // it is undetermined
	Inconclusive                 // its sources conflict, or are too vague
	TooEarly
	Defaulted // it has the answer that silence gets at the deadline
)

// FollowUps are what has become of such a question.
type FollowUps struct {
	Retry, Ruling string // their ids, or ""
	Unresolved    bool   // it is undetermined, and someone has yet to take it up
}

// An unanswered is a question that can be followed. It lives on the shelf, since its result may be far away.
type unanswered struct {
	_ struct{} `cbor:",toarray"`
	FollowUps
	Contract   string
	Submission record.Submission
	Unix       int64
	Moves      int // that came before its edition
	Oldest     int // the same, for the oldest edition of its chain
	OnlyRuled  bool
}

// Unanswered takes the end of a question that no report has settled.
func (b *Books) Unanswered(ask *Ask, lack Lack) {
	if record.IsOneOff(ask.Contract) { // It has no cover to lose, so it is just asked again.
		return
	}
	// To retry what was only too early would stretch the cover. But a payer must not use up a retry while the sites are silent.
	payersRetry := ask.App == ask.Owner && record.TieIn(ask.Args).RetryOf != ""
	onlyRuled := lack == TooEarly && !payersRetry
	isNews := ask.App == Watcher && strings.HasSuffix(ask.Key, needsMoveKey)
	isUseless := onlyRuled && b.Peek(ask.Contract).Adjuster == ""
	isDenied := lack == Defaulted && !payersRetry
	if isNews || isUseless || isDenied {
		return
	}
	looksBack := lookedBackFrom(ask.Submission) != "" // Its claim has a result of its own, and its sources are probably dead.
	old := &unanswered{Contract: ask.Contract, Submission: ask.Submission, Unix: ask.Unix, Moves: ask.Edition.Moves, Oldest: b.oldestEdition(ask), OnlyRuled: onlyRuled}
	old.Unresolved = lack == NoVerdict && !looksBack
	b.put(unansweredSection.key(ask.ID.String()), old)
	b.schedule(b.Now.Unix+followedFor.Milliseconds(), lapseChore, "\x00"+ask.ID.String())
}

// oldestEdition returns the first that a question, or any that it follows, was asked under. If that is forgotten, it may be any.
func (b *Books) oldestEdition(ask *Ask) int {
	followed := record.TieIn(ask.Args).Of()
	if followed == "" {
		return ask.Edition.Moves
	}
	return min(ask.Edition.Moves, cmp.Or(b.unanswered(followed), new(unanswered)).Oldest)
}

func (b *Books) lapse(name string) { b.host.Shelf.Delete(unansweredSection.key(name[1:])) }

func (b *Books) unanswered(id string) *unanswered {
	return shelving.Decode[unanswered](b.host.Shelf.Get(unansweredSection.key(id)))
}

// FollowUps returns those of any question.
func (b *Books) FollowUps(id string) FollowUps {
	return cmp.Or(b.unanswered(id), new(unanswered)).FollowUps
}

func readTie(rest, encoded []byte) (tie record.Tie, _ *Refusal) {
	if err := strictjson.Unmarshal(encoded, &tie); err != nil {
		return tie, refusal(Invalid, "args", "@retry_of and @ruling_of are ids, and @version is a whole number")
	}
	isRetry := tie.RulingOf == "" && tie.Version == 0 && tie.Answer == nil
	isRuling := tie.RetryOf == "" && tie.Version > 0 && tie.Answer != nil
	id, err := record.ParseQuestionID(tie.Of())
	switch {
	case isRetry == isRuling, tie.Claim != "", tie.AsOf != 0, string(rest) != "{}":
		return tie, refusal(Invalid, "args", "send @retry_of alone, or only @ruling_of, @version and @answer; the network copies the other args")
	case err != nil || id.String() != tie.Of():
		return tie, refusal(Invalid, "args", "%.80q is not a question's id", tie.Of())
	}
	return tie, nil
}

// follow returns what a request that has a tie asks, and whether that is a ruling by the policy's adjuster.
func (b *Books) follow(v *visit, c *Contract, rest, encoded []byte) (s record.Submission, rules bool, _ *Refusal) {
	v.work += 4 * shelfWork
	tie, refused := readTie(rest, encoded)
	if refused != nil {
		return s, false, refused
	}
	old := b.unanswered(tie.Of())
	switch {
	case len(v.Metadata)+len(v.Links) > 0:
		refused = refusal(Invalid, "body", "a retry or a ruling has the metadata and links of the question that it follows; leave them out")
	case !c.IsParty(v.App) && !v.sponsored(c):
		refused = refusal(Forbidden, "application", "the contract does not name %q among its parties", v.App)
	case tie.RulingOf != "" && c.Adjuster != v.App:
		refused = c.notItsAdjuster()
	case old == nil || old.Contract != c.ID:
		refused = passing(refusal(Conflict, "args", "%s is no question on this policy that has ended undetermined or inconclusive within a year", tie.Of()))
	case tie.RulingOf != "":
		refused = old.mayBeRuled(c, tie)
	default:
		refused = b.mayRetry(v, c, old)
	}
	if refused != nil {
		return s, false, refused
	}
	moves := b.latestFor(v, c, old)
	if tie.RulingOf != "" && b.keepsEdition(c, old.Moves) {
		moves = old.Moves
	}
	if why := b.NeedsMove(c.Under(c.Edition(moves))); why != "" {
		return s, false, passing(refusal(Conflict, "contract", "%s", why))
	}
	s = old.Submission
	tie.Claim, tie.AsOf = cmp.Or(b.claimOf(s), tie.Of()), asOf(s.Args, old.Unix)
	s.Args, _ = record.CutTie(s.Args)
	s.App, s.Key, s.Text, s.Args = v.App, v.Key, v.Text, mergeArgs(s.Args, tie.Encode())
	if tie.RulingOf != "" && !v.probing { // The choice refuses nothing.
		moves = b.bestEdition(v, c, s, moves)
	}
	if len(c.Moves) > 0 {
		s.Args = withEdition(s.Args, moves)
	}
	return s, tie.RulingOf != "", nil
}

// mergeArgs is [merge] for args, which may be blank.
func mergeArgs(args, more []byte) []byte {
	if merged := merge(args, more); merged != nil {
		return merged
	}
	return more
}

func withEdition(args []byte, moves int) []byte {
	return mergeArgs(args, fmt.Appendf(nil, `{%q:%d}`, EditionArg, moves+1))
}

// asOf returns the time by which a question is judged, given when it was asked.
func asOf(args []byte, asked int64) int64 { return cmp.Or(record.TieIn(args).AsOf, asked) }

func (b *Books) mayRetry(v *visit, c *Contract, old *unanswered) (refused *Refusal) {
	// If cover goes by the time of asking, a claimant could keep its retry until there is a loss.
	isLate := b.Now.Unix > asOf(old.Submission.Args, old.Unix)+linger.Milliseconds()
	switch {
	case old.Retry != "":
		_, refused = refuseForGood(Conflict, "args", "that question has been retried already, as %s", old.Retry)
	case old.OnlyRuled:
		_, refused = refuseForGood(Conflict, "args", "that question was only too early; ask a new one")
	case isLate && v.App != c.Owner && !b.Template(c.Template).parsed.Dated():
		refused = refusal(Forbidden, "application", "the policy dates no incident, so after 30 days only its payer may retry a claim")
	}
	return refused
}

// latestFor returns the newest edition that judges a question's incident and takes its args, by the moves before it.
func (b *Books) latestFor(v *visit, c *Contract, old *unanswered) int {
	latest := len(c.Moves)
	for latest > old.Moves && c.Moves[latest-1].Earlier == record.Keep {
		latest--
	}
	if latest == old.Moves || !b.takesQuestions(c, old.Moves) {
		return latest
	}
	v.work += time.Duration(contract.Weight(old.Submission.Args)) * byteWork
	if !b.Template(c.Under(c.Edition(latest)).Template).parsed.TakesArgs(ownArgs(old.Submission.Args)) {
		return old.Moves
	}
	return latest
}

func (b *Books) takesQuestions(c *Contract, moves int) bool {
	e := c.Edition(moves)
	return !c.Withdrawn(e) && b.NeedsMove(c.Under(e)) == ""
}

// tieBack notes a question that has been taken on the one that it follows, if any.
func (b *Books) tieBack(ask *Ask) {
	tie := record.TieIn(ask.Args)
	if tie.Of() == "" {
		return
	}
	old := b.unanswered(tie.Of())
	old.Unresolved = false
	if tie.RetryOf != "" {
		old.Retry = ask.ID.String()
	} else {
		old.Ruling = ask.ID.String()
	}
	b.put(unansweredSection.key(tie.Of()), old)
}

// claimOf returns the claim with no answer that a question follows or asks again, or "".
func (b *Books) claimOf(s record.Submission) string {
	if claim := record.TieIn(s.Args).Claim; claim != "" {
		return claim
	}
	if claim := lookedBackFrom(s); claim != "" && b.unanswered(claim) != nil {
		return claim
	}
	return ""
}

// awardedTo returns what the follow-ups of a claim have had, whichever incidents they found.
func (b *Books) awardedTo(claim string) int64 {
	if claim == "" {
		return 0
	}
	return *cmp.Or(shelving.Decode[int64](b.host.Shelf.Get(awardSection.key(claim))), new(int64))
}
