package check

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/client"
)

// An examination reads one vote record.
type examination struct {
	*Checker
	record *client.Record
	found  Verdict
}

func (x *examination) fail(rule Rule, format string, args ...any) {
	x.found.add(rule, "question "+x.record.ID, fmt.Sprintf(format, args...))
}

// outcomeOf returns the round whose answer was last accepted, or nil.
func outcomeOf(r *client.Record) *client.Round {
	if r.Standing < 1 || r.Standing > len(r.Rounds) || r.Rounds[r.Standing-1].Proposal == nil {
		return nil
	}
	return &r.Rounds[r.Standing-1]
}

func (c *Checker) examine(r *client.Record) Verdict {
	x := &examination{Checker: c, record: r}
	if len(r.Rounds) > c.setup.MaxRounds {
		x.fail(BoundedRounds, "it had %d rounds, and the bound is %d", len(r.Rounds), c.setup.MaxRounds)
	}
	for i := range r.Rounds {
		round := &r.Rounds[i]
		for j := range round.Ballots {
			x.checkVotes(round, &round.Ballots[j])
			if round.Ballots[j].Verdict == "passed" {
				x.checkBar(round, &round.Ballots[j])
			}
		}
		if !round.Accepted.IsZero() {
			x.checkAcceptance(round)
		}
		if r.Status.Ended() {
			x.checkAppeals(round, r.Status == client.Final && i+1 == r.Standing)
		}
	}
	switch {
	case r.Status == client.Final:
		x.checkFinal()
	case r.Status == client.Undetermined && r.Reason == "":
		x.fail(Ends, "it is undetermined, and gives no reason")
	}
	return x.found
}

// digest restates the log's hash: each part, and first the purpose, after its length.
func digest(purpose string, parts ...[]byte) []byte {
	var scratch [192]byte
	text := binary.BigEndian.AppendUint32(scratch[:0], uint32(len("tallyhall/")+len(purpose)))
	text = append(append(text, "tallyhall/"...), purpose...)
	for _, part := range parts {
		text = append(binary.BigEndian.AppendUint32(text, uint32(len(part))), part...)
	}
	sum := sha256.Sum256(text)
	return sum[:]
}

// unhex returns nothing for bad input, which then fails to match.
func unhex(text string) []byte {
	raw, _ := hex.DecodeString(text)
	return raw
}

func commitment(ballot uint64, proposal []byte, seat *client.Seat) string {
	vote := slices.Index([]string{"agree", "differs", "moved"}, seat.Vote) + 1
	number := func(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }
	sum := digest("commitment", number(ballot), proposal, number(uint64(seat.Validator)), []byte{byte(vote)}, unhex(seat.Salt))
	return hex.EncodeToString(sum[:16])
}

func (x *examination) checkVotes(round *client.Round, b *client.Ballot) {
	var proposal []byte
	if round.Proposal != nil {
		proposal = digest("proposal", unhex(x.record.ID), round.Proposal.AnswerBytes)
	}
	for i := range b.Seats {
		switch seat := &b.Seats[i]; {
		case seat.Vote == "":
		case round.Proposal == nil || seat.Committed < round.Proposal.At.Height:
			x.fail(VotesOpen, "ballot %d: validator %d voted with no commitment made after the proposal", b.ID, seat.Validator)
		case seat.Committed > seat.Closed || seat.Closed > seat.Revealed || seat.Committed == seat.Revealed:
			x.fail(VotesOpen, "ballot %d: validator %d committed at height %d, was closed at %d, and revealed at %d",
				b.ID, seat.Validator, seat.Committed, seat.Closed, seat.Revealed)
		case commitment(b.ID, proposal, seat) != seat.Commitment:
			x.fail(VotesOpen, "ballot %d: validator %d's vote %q with salt %s does not open %s", b.ID, seat.Validator, seat.Vote, seat.Salt, seat.Commitment)
		}
	}
}

// A tally counts the first seats of a ballot, as they stood at some height.
type tally struct{ seats, agree, liars, honestAgree int }

func (t tally) String() string {
	return fmt.Sprintf("%d of %d seats agreeing, among them %d of the %d honest ones", t.agree, t.seats, t.honestAgree, t.seats-t.liars)
}

// carriedByLiars reports whether a pass with this tally breaks promise 4.
func (t tally) carriedByLiars() bool {
	share := 40
	if t.seats == 5 || t.seats == 11 {
		share = 50
	}
	return 3*t.liars < t.seats && 100*t.honestAgree < share*(t.seats-t.liars)
}

func (x *examination) tally(seats []client.Seat, first int, height uint64) tally {
	t := tally{seats: first}
	for i := range min(first, len(seats)) {
		_, lies := x.setup.Liars[seats[i].Validator]
		if lies {
			t.liars++
		}
		if seats[i].Vote == "agree" && seats[i].Revealed <= height {
			t.agree++
			if !lies {
				t.honestAgree++
			}
		}
	}
	return t
}

// checkBar recounts a passed ballot. The ladder in the record is the hall's own
// claim, so the count must also clear floors that are worked out here.
func (x *examination) checkBar(round *client.Round, b *client.Ballot) {
	size := b.Draw.Numbers - len(b.Draw.Gone)
	if !x.setup.had(b.Draw) {
		x.fail(HadItsBar, "ballot %d was drawn among %d validators without %v, and the network never had that set", b.ID, b.Draw.Numbers, b.Draw.Gone)
		return
	}
	seats, everyone := b.Rung, size-1
	rung := slices.IndexFunc(b.Ladder, func(r client.Rung) bool { return r.Seats == seats && r.Pass > 0 })
	ascends := slices.IsSortedFunc(b.Ladder, func(a, b client.Rung) int { return a.Seats - b.Seats })
	if rung < 0 || !ascends || seats < min(x.setup.Committee, everyone) {
		x.fail(HadItsBar, "ballot %d passed at %d seats, where nothing can pass", b.ID, seats)
		return
	}
	seated := make([]bool, b.Draw.Numbers)
	for i := range b.Seats {
		v := b.Seats[i].Validator
		if v < 0 || v >= len(seated) || slices.Contains(b.Draw.Gone, v) || v == round.Leader || seated[v] {
			x.fail(HadItsBar, "ballot %d seats validator %d, who is its leader, is seated twice, or does not exist", b.ID, v)
			return
		}
		seated[v] = true
	}
	t := x.tally(b.Seats, seats, b.Decided.Height)
	bar := max(b.Ladder[rung].Pass, seats/2+1)
	if !x.setup.Plain {
		bar = max(bar, (3*seats+4)/5)
	}
	switch {
	case t.agree < bar:
		x.fail(HadItsBar, "ballot %d passed with %d of %d seats agreeing, and needed %d", b.ID, t.agree, seats, bar)
	case x.setup.Plain && b.Kind == "appeal": // it accepts nothing, and a bare majority may let an outcome stand
	case t.carriedByLiars():
		x.fail(HadItsBar, "ballot %d passed with %v", b.ID, t)
	case b.Kind == "audit" && round.Proposal != nil && round.Proposal.Award > 0 && size >= auditNeeds && seats < everyone:
		if odds := x.falsePass(size, len(b.Draw.Benched), b.Ladder[:rung+1]); odds > auditRisk {
			x.fail(Audited, "audit %d passed with %d of %d seats, and a third of liars pass it by then with probability %.2g", b.ID, t.agree, seats, odds)
		}
	}
}

// checkAcceptance demands a committee that had passed by then.
func (x *examination) checkAcceptance(round *client.Round) {
	at := round.Accepted.Height
	if len(round.Ballots) > 0 && round.Ballots[0].Verdict == "passed" && round.Ballots[0].Decided.Height <= at {
		return
	}
	x.fail(HadItsBar, "leader %d's answer was accepted at height %d without its committee", round.Leader, at)
}

// checkAppeals lets an appeal go undecided only if the answer that it attacked is gone.
func (x *examination) checkAppeals(round *client.Round, stands bool) {
	for _, appeal := range round.Appeals {
		i := slices.IndexFunc(round.Ballots, func(b client.Ballot) bool { return b.ID == appeal.Ballot && b.Kind == "appeal" })
		if i < 0 {
			x.fail(AppealsHeard, "appeal %q has no ballot", appeal.Request)
			continue
		}
		switch b := &round.Ballots[i]; {
		case b.Verdict == "open" || stands && b.Verdict != "passed" && b.Verdict != "split":
			x.fail(AppealsHeard, "it is %s, though ballot %d on appeal %q is %s", x.record.Status, b.ID, appeal.Request, b.Verdict)
		case stands && b.Verdict == "split" && !x.setup.Plain && x.couldHaveFallen(b):
			x.fail(AppealsHeard, "it is %s, though the votes missing from ballot %d could have won appeal %q", x.record.Status, b.ID, appeal.Request)
		case b.Decided.Height < appeal.Filed.Height:
			x.fail(AppealsHeard, "appeal %q was filed at height %d, and its ballot was decided at %d", appeal.Request, appeal.Filed.Height, b.Decided.Height)
		}
	}
}

// couldHaveFallen reports whether a ballot's dissenters and missing votes make the share that fells it.
func (x *examination) couldHaveFallen(b *client.Ballot) bool {
	if len(b.Ladder) == 0 {
		return true
	}
	top, t := b.Ladder[len(b.Ladder)-1], x.tally(b.Seats, b.Rung, b.Decided.Height)
	return (t.seats-t.agree)*top.Seats >= top.Fall*t.seats
}

func (x *examination) checkFinal() {
	r, round := x.record, outcomeOf(x.record)
	if round == nil || r.Standing != len(r.Rounds) || r.Position == 0 {
		x.fail(HadItsBar, "it is final, but the answer of its last round was never accepted")
		return
	}
	passed := map[string]bool{}
	for i := range round.Ballots {
		b := &round.Ballots[i]
		passed[b.Kind] = passed[b.Kind] || b.Verdict == "passed" && b.Decided.Height <= r.Ended.Height
		if b.Verdict == "fell" {
			x.fail(HadItsBar, "it is final, though its answer fell in %s ballot %d", b.Kind, b.ID)
		}
	}
	if !passed["committee"] {
		x.fail(HadItsBar, "it is final, though its committee never passed it")
	}
	award := round.Proposal.Award
	if award > 0 && !x.setup.Plain && !passed["audit"] {
		x.fail(Audited, "it is final with an award of %d, and passed no audit", award)
	}
	if open := r.Ended.Clock - round.Accepted.Clock; len(round.Appeals) == 0 && x.setup.MaxAppeals > 0 && open < x.setup.AppealWindow {
		x.fail(AppealsHeard, "it was final %v after its acceptance, inside a window of %v", open, x.setup.AppealWindow)
	}
	if policy, known := x.setup.Contracts[r.Contract]; known {
		if due, err := policy.award(round.Proposal.AnswerBytes); err != nil {
			x.fail(Payouts, "its answer %s cannot be valued: %v", round.Proposal.AnswerBytes, err)
		} else if due != award {
			x.fail(Payouts, "its answer %s is worth %d under %s, and was awarded %d", round.Proposal.AnswerBytes, due, policy.Params, award)
		}
	}
}
