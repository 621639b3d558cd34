package kernel_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// With -mutants, the tests are tested: one of the first 40 faults had survived them (journal/kernel.md). It is off since it builds
// the kernel anew for each. CI gives it, and so should you when you change these tests.
var plant = flag.Bool("mutants", false, "plant faults in the kernel one by one, and check that each fails a test")

// mutants are faults, each made by replacing one piece of a file. One that
// the kernel's own tests cannot stage also names the package and the test that must catch it.
var mutants = map[string][5]string{
	"floor two_thirds is ignored":         {"certificate/hearing.go", "TwoThirds: t.TwoThirds}", "TwoThirds: false}"},
	"the last are fixed after the seal":   {"kernel/hearing.go", "h.matter.Draw = *draw", "draw.Last = k.is.Last; h.matter.Draw = *draw"},
	"twice as many may be drawn last":     {"certificate/hearing.go", "<= ballot.Liars(r.Size())\n}\n\n// Order", "<= 2*ballot.Liars(r.Size())\n}\n\n// Order"},
	"the bars forget who is drawn last":   {"certificate/hearing.go", "Last: h.Draw.Last.Len()", "Last: 0"},
	"a repeat keeps the first bars":       {"certificate/hearing.go", "const repeatNines = 3", "const repeatNines = 0"},
	"a repeat draws afresh":               {"kernel/moves.go", "if k.Deserted(h) {", "if true {"},
	"a payout needs no sure count":        {"certificate/count.go", "centre.pays() ||", "false ||"},
	"a last appeal needs no sure count":   {"certificate/count.go", "stage > 0 && k.q.IsSpent", "stage < 0 && k.q.IsSpent"},
	"a plain count displaces a sure one":  {"certificate/count.go", "k.q.Sure || //", "//"},
	"a known draw needs no sure count":    {"certificate/count.go", "k.h.Draw.Height < k.q.Began().Height ||", ""},
	"a bar is one too low":                {"certificate/count.go", "prevails && agreed.Below(r.Seats) >= r.Bar", "prevails && agreed.Below(r.Seats)+1 >= r.Bar"},
	"seats beyond a rung count on it":     {"certificate/count.go", "prevails && agreed.Below(r.Seats) >= r.Bar", "prevails && agreed.Len() >= r.Bar"},
	"another award agrees":                {"certificate/count.go", "centre.sameRuling(p) && ", ""},
	"any number agrees":                   {"certificate/count.go", " && k.asCase.Alike(centre.answer, p.answer)", ""},
	"silence overturns a report":          {"certificate/count.go", "p = *k.appealed\n\t\tp.missed = true", "_ = k.appealed"},
	"silence upholds a made-up report":    {"certificate/count.go", "k.appealed != nil && k.q.Sure && ", "k.appealed != nil && "},
	"a correction counts as silence":      {"certificate/count.go", "k.asCase.Misses(answer, k.appealed.answer)", "!k.asCase.Reports(answer)"},
	"two fifths of everyone bear out":     {"ballot/ladder.go", "sum(chances[seats:]) > risk", "sum(chances[seats:]) > 1+risk"},
	"two fifths of a split bear out":      {"certificate/count.go", "case lacking <= 0:", "case lacking <= 0, t.Verdict == Split && 5*(k.ladders.Backing-lacking) > 2*t.Revealed:"},
	"a split is around the median":        {"certificate/count.go", "t.Verdict == Split || t.Verdict == Open &&", "t.Verdict != Passed &&"},
	"a text brings its numbers":           {"certificate/wording.go", "taken, _ = c.Template().WithTextOf(taken, r.Hearing.answer(c, r.Author()))", "taken = r.Hearing.answer(c, r.Author())"},
	"a text that does not fit is offered": {"certificate/wording.go", " && leader.fits(c, h.answer(c, seat))", " && leader.failure == nil"},
	"a text that does not fit agrees":     {"certificate/count.go", "!k.asCase.Template().TextMatters() || centre.fits", "true || centre.fits"},
	"a split's bar plants an article":     {"certificate/articles.go", "roster.beyondLiars(naming, ladders.Sure)", "roster.beyondLiars(naming, ladders.Sure) || reaches(naming, ladders.Split)"},
	"a split's bar gives a beginning":     {"certificate/beginning.go", "reaches(against, k.ladders.Sure) ||", "reaches(against, k.ladders.Sure) || reaches(against, k.ladders.Split) ||"},
	"only the commonest is a rival":       {"certificate/beginning.go", "range all.rivals(all[t.Leader])", "range []int64{all.commonest()}"},
	"an answer in between upholds":        {"certificate/count.go", " && k.hold(k.appealed, k.agreeing(k.appealed), t.Sure).Verdict == Passed", ""},
	"the leader may have any beginning":   {"certificate/count.go", "t = k.dated(t, weights)", ""},
	"an outage makes a beginning firm":    {"certificate/beginning.go", "; !t.Stands {", "; !t.Stands && false {"},
	"an ordinary count upholds a payout":  {"certificate/count.go", "k.needsSure(centre))", "k.needsSure(centre) && (k.appealed == nil || !k.appealed.sameRuling(centre) || centre.ruling.Award == 0))"},
	"asking again takes no share":         {"certificate/hearing.go", "For(q.Earlier, stage)", "For(0, stage)"},
	"an appeal takes no share":            {"certificate/hearing.go", "For(q.Earlier, stage)", "For(q.Earlier, 0)"},
	"a known draw takes no share":         {"certificate/hearing.go", "if h.Draw.Height < q.Asked.Height {", "if false {"},
	"silence gives a new answer":          {"certificate/count.go", "p.missed = true", "p.missed = false"},
	"liars and a slip give a beginning":   {"certificate/beginning.go", "missing <= liars && ", ""},
	"those still reading are faulty":      {"certificate/beginning.go", " && lead >= missing", ""},
	"decoys are not sifted out":           {"certificate/count.go", "k.sift(weights, &k.votes[next])", ""},
	"three siftings are all":              {"certificate/count.go", " || k.sifting < k.allowed", ""},
	"a doubt is not recorded":             {"certificate/count.go", "r.Doubt = k.doubt(k.voteOf(r.Count.Leader))", ""},
	"a bare third ends a doubt":           {"certificate/beginning.go", "!k.rulesOut(d.against)", "d.against.Len() <= ballot.Liars(k.roster.Size())"},
	"a fresh draw keeps the first bars":   {"certificate/hearing.go", "h.Repeat || redrawn", "h.Repeat || redrawn && false"},
	"a window passes unseen":              {"certificate/question.go", " && e.Sealed >= opened.Height", ""},
	"any article is relied on":            {"certificate/articles.go", "Relied: relied}", "Relied: true}"},
	"liars keep an article in doubt":      {"certificate/articles.go", "if n.doubted != nil {", "if false {"},
	"an appeal may be no larger":          {"certificate/count.go", "seats = max(seats, count.Seats+1, 2*k.roster.Committee+1)", "seats = 0"},
	"one model family decides":            {"certificate/count.go", "return operators && families\n", "return operators\n"},
	"a text needs no agreement":           {"certificate/count.go", "t.Judged() && r.wording() == nil", "false"},
	"an appeal closes the other window":   {"certificate/question.go", "q.Windows[a.Side] = Moment{}", "q.Windows = [2]Moment{}"},
	"the sides share their appeals":       {"certificate/question.go", "if q.Appeals[i].Side == side && ", "if "},
	"a new answer opens no window":        {"certificate/question.go", "q.stand(r.Decided)", "_ = r"},
	"a plain answer outlives a lapse":     {"certificate/question.go", "return !passed && !r.Count.Upholds", "return false"},
	"an unheard appeal upholds":           {"certificate/question.go", "return !passed && !r.Count.Upholds", "return !passed && !q.Sure"},
	"a sure answer dies with a lapse":     {"certificate/question.go", "return !passed && !r.Count.Upholds", "return !passed"},
	"a window needs no proposers":         {"certificate/question.go", " && e.Spanned > opened.Height", ""},
	"a window is half as long":            {"certificate/question.go", "opened.Clock+window &&", "opened.Clock+window/2 &&"},
	"a dispute is passed over":            {"kernel/docket.go", "return // it is reviewed when that changes", "continue"},
	"a question jumps the line":           {"kernel/docket.go", "if q.is.Record.Outcome() == nil {\n\t\t\treturn false", "if q.is.Record.Outcome() == nil {\n\t\t\tcontinue"},
	"quarantine stops no settling":        {"kernel/docket.go", "if k.host.Books.Held(contract) {", "if false {"},
	"a reveal needs no close":             {"kernel/hearing.go", "seat.Closed == 0 || ", ""},
	"a reveal need not open":              {"kernel/hearing.go", "if !opens {", "if !opens && vote == nil {"},
	"a seat may commit again":             {"kernel/hearing.go", "h.is.Record.Seats[i].Committed > 0 || ", ""},
	"new keys vote in an old draw":        {"kernel/kernel.go", " || k.is.Keyed[v] > epoch", ""},
	"a hearing of any age is shared":      {"kernel/question.go", " || k.is.Now.Age(h.Called()) > r.Limits.MaxAge", ""},
	"a hearing does not age in a halt":    {"certificate/question.go", "time.Duration(m.Unix-earlier.Unix)*time.Millisecond", "0"},
	"an appeal shares the first hearing":  {"kernel/question.go", "if o.Stage > 0 || h == nil", "if h == nil"},
	"a fault needs no patience":           {"kernel/moves.go", "k.is.Now.Clock >= q.Deadline()", "true"},
	"a few withholders end a question":    {"kernel/moves.go", "return everyone || q.CanDoWithout()", "return everyone || true"},
	"a parked question is lost":           {"kernel/shelf.go", "k.is.Census.Shelved++", "_ = r"},
	"the bars suppose no honest mistakes": {"ballot/ladder.go", "newOdds(p.pool(), Liars(p.Validators), errorRate)", "newOdds(p.pool(), Liars(p.Validators), 0)"},
	"those drawn last are not":            {"ballot/draw.go", "end := pool", "end := validators"},

	"only the leader's beginning is offered": {"certificate/wording.go", "if len(offer) < offered+mostOffered &&", "if len(offer) < offered+mostOffered && t.Beginning(h.answer(c, seat)) == leader.began &&", "hall", "LiarsFillEveryOffer"},
	"a holder has no appeals of its own":     {"certificate/question.go", "return q.Joint && record.HolderKey(app) != nil", "return false", "hall", "PayersAccomplice"},
	"a repeat cites its own stage":           {"certificate/articles.go", "r.Appeal < q.Stage() &&", "r.Appeal <= q.Stage() &&", "hall", "VerifyRejectsATrueRecord"},
	"any count may be given up":              {"certificate/verify.go", "case found.Count.Verdict != Open && (", "case false && (", "hall", "VerifyPassesRecords"},
	"an appeal may be late":                  {"certificate/verify.go", " || a.Elapsed.Covers(opened, q.Limits.Window)", "", "hall", "VerifyPassesRecords"},
	"articles take no share of the risk":     {"kernel/hearing.go", "template, q, q.Stage())", "template, new(certificate.Question), 0)", "hall", "ShopsForADrawThatPlants"},
	"only a payout waits for articles":       {"certificate/articles.go", "t.Verdict == Passed && !t.Upholds", "t.Verdict == Passed && !t.Upholds && k.voteOf(t.Leader).pays()", "hall", "WaitsForTheArticleOf"},
	"an appeal keeps a corrected figure":     {"certificate/count.go", "t = k.corrected(t)", "", "hall", "AnAppealTakesACorrection"},
	"a correction waits for nobody":          {"certificate/beginning.go", "return k.awaitCorrection(t)", "return t", "hall", "AnAppealTakesACorrection"},
	"an appeal keeps a corrected text":       {"certificate/wording.go", "return k.offerAgainstOld(r)", "return nil", "hall", "AnAppealTakesACorrection"},
	"scatter is a correction":                {"contract/figures.go", "const clearly = 4", "const clearly = 0", "hall", "AnAppealMovesNothing"},
	"a corrected figure needs a new text":    {"certificate/wording.go", "if k.bearsOutOld(r) {", "if r.Count.Upholds {", "hall", "ACorrectedFigureKeeps"},
	"a corrected figure brings any text":     {"certificate/count.go", "taken, _ = t.WithTextOf(taken, k.appealed.answer)", "_ = taken"},
	"any new answer keeps the old text":      {"certificate/correction.go", "return k.equivalent(k.voteOf(r.Count.Leader), k.appealed) && ", "return true || "},
	"the old text passes as a new one":       {"certificate/correction.go", "t.Upholds, t.Hopeless = true, true", "", "hall", "AnAppealMovesNothing"},
	"a split is not read again":              {"steering/hearing.go", "t.Verdict == certificate.Split && s.deservesAnother(h, p, q)", "false", "hall", "Stories"},
	"a short count is not read again":        {"steering/repeats.go", "stuck && s.deservesAnother(v.Hearing, p, q)", "stuck && false", "hall", "CorrectionBetweenTwoCalls"},
	"an appeal borrows for nothing new":      {"steering/repeats.go", "t.New > 0 && s.drawnOut(h, p)", "s.drawnOut(h, p)", "hall", "FindsNothingNew"},
	"a pause uses up the readings":           {"steering/repeats.go", "return s.drawnOut(h, p) && ", "return false && s.drawnOut(h, p) && ", "hall", "PauseDrewOut"},
	"a beginning waits for no outage":        {"certificate/beginning.go", "t.waitFor(margin + 1)", "", "hall", "WhileTheHonestRead"},
	"a claim in doubt is paid":               {"accounts/settle.go", "b.hangsOnADoubt(ask.Contract, incident, ask.Doubt)", "false", "hall", "NoPaymentRests"},
	"an incident forgets its doubt":          {"accounts/settle.go", "inherit(incident, ask.Doubt)", "inherit(incident, contract.Doubt{})", "hall", "NoPaymentRests"},
	"a doubt waits for nobody":               {"certificate/beginning.go", "; lacking <= missing &&", "; lacking <= 0 &&", "hall", "WhileTheHonestRead"},
	"a site that is down decides nothing":    {"certificate/count.go", "if !settled {", "if !settled && false {", "hall", "ASiteThatStaysDown"},
	"sites leave no doubt":                   {"certificate/count.go", "Beginnings(vote, answer)", "Beginnings(answer, answer)", "hall", "OneSiteOfTwoCannot"},
	"the first in debt may sift":             {"kernel/pace.go", " || q.sifts()", "", "hall", "SiftingIsHeld"},
	"liars choose the terms":                 {"certificate/terms.go", " && t.Agreed.Len() < k.ladders.Backing", " && false", "hall", "DoNotChooseTheTerms"},
	"the reach is of one draw":               {"api/view/reach.go", "Last: last,", "Last: 0 * last,", "api/view", "ReachIsNotTheWorst"},
}

func TestEachPlantedFaultFailsATest(t *testing.T) {
	for name, m := range mutants {
		t.Run(name, func(t *testing.T) {
			path := must(filepath.Abs(filepath.Join("..", m[0])))
			sound := string(must(os.ReadFile(path)))
			if strings.Count(sound, m[1]) != 1 {
				t.Fatalf("%s must hold %q once", m[0], m[1])
			}
			if !*plant {
				return
			}
			t.Parallel()
			faulty, overlay := filepath.Join(t.TempDir(), "faulty.go"), filepath.Join(t.TempDir(), "overlay.json")
			must(0, os.WriteFile(faulty, []byte(strings.Replace(sound, m[1], m[2], 1)), 0o600))
			must(0, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": map[string]string{path: faulty}})), 0o600))
			tests, packages := "FuzzKernel|Family|Bars|Risk|Draw|Count|Article", []string{"certificate", "ballot", "kernel"} // the quickest first
			if m[3] != "" {
				tests, packages = m[4], []string{m[3]}
			}
			var out []byte
			for _, pkg := range packages {
				out, _ = exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-failfast", "-cpu=1", "-run="+tests, "../"+pkg).CombinedOutput()
				if strings.Contains(string(out), "--- FAIL") {
					return
				}
			}
			t.Errorf("no test failed:\n%s", out)
		})
	}
}
