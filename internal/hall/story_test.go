package hall_test

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// TestStories plays the transcripts in testdata. After a change to the
// protocol, run it with -rewrite and read the difference. The commands are:
//
//	network [rules=ladder] [validators=100] [rounds=N] [open=N]   starts afresh, with the contract kessa
//	contract NAME [cover=N] [TERM=YAML]...   another contract, with changes to [portTerms]
//	ask Q [contract=kessa] [args=JSON] [app=insurer] [forged]
//	appeal Q [app=claimant] [key=K]
//	propose Q hours=N | answer=JSON [from=WHO]
//	commit Q [ballot=KIND] VOTE=SEATS... [own=HOURS]
//	reveal Q [ballot=KIND] [from=SEATS] [as=VOTE]
//	vote Q [ballot=KIND] VOTE=SEATS... [silent=SEATS] [own=HOURS]   commits and reveals, while there is anyone to do it
//	pass Q hours=N   proposes, and every seat agrees
//	unable Q pages=SEATS | model=SEATS | churning=SEATS for=TIME
//	cast NAME Q leader | seat=N   gives a validator a name
//	stop NAME, start NAME, hello NAME nonce=N, badshare NAME, standing NAME
//	change [add=NAMES] [remove=NAMES] [rekey=NAMES] [window=TIME] [committee=N] [drop=APP]   begins an epoch
//	advance TIME, halt TIME, proposers N, show Q
//
// SEATS are places in the draw: (1,3-5), odd, even, or rest. A command takes a
// block or more, of half a second each; a line that ends in & shares its block
// with the next. "at=N" signs a proposal or commitment as of N blocks ago.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata/stories", func(t *testing.T, path string) {
		t.Parallel()
		s := &story{}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.run(t, command{d.Cmd, d.CmdArgs})
			for line := range strings.Lines(d.Input) {
				verb, args, err := datadriven.ParseLine(strings.TrimSpace(line))
				if err != nil {
					t.Fatal(err)
				}
				s.run(t, command{verb, args})
			}
			defer s.out.Reset()
			return cmp.Or(s.out.String(), "nothing happens")
		})
	})
}

type story struct {
	*stage
	narrator
	secrets map[secret]record.Reveal // what each seat has committed to
}

type secret struct {
	ballot record.BallotID
	voter  record.Validator
}

type command struct {
	verb string
	args []datadriven.CmdArg
}

func (c command) subject() string { return c.args[0].Key }

func (c command) has(key string) bool {
	return slices.ContainsFunc(c.args, func(a datadriven.CmdArg) bool { return a.Key == key })
}

func (c command) text(key, otherwise string) string {
	for _, arg := range c.args {
		if arg.Key == key {
			return strings.Join(arg.Vals, ",")
		}
	}
	return otherwise
}

func (c command) number(key string, otherwise int) int {
	return must(strconv.Atoi(c.text(key, strconv.Itoa(otherwise))))
}

// seat returns the first of the arguments that names a seat, or "".
func (c command) seat(place int, keys ...string) string {
	for _, arg := range c.args {
		for _, seats := range arg.Vals {
			first, last, _ := strings.Cut(seats, "-")
			from, _ := strconv.Atoi(first)
			to, _ := strconv.Atoi(cmp.Or(last, first))
			if slices.Contains(keys, arg.Key) && (seats == "rest" || seats == [...]string{"even", "odd"}[place%2] || from <= place && place <= to) {
				return arg.Key
			}
		}
	}
	return ""
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var votes = map[string]record.Vote{"agree": record.Agree, "differs": record.Differs, "moved": record.Moved}

func (s *story) run(t *testing.T, c command) {
	s.closes = c.verb != "vote" && c.verb != "pass"
	if s.speak(c) {
		if !c.has("&") {
			s.step()
		}
		return
	}
	switch c.verb {
	case "network":
		s.begin(t, c)
	case "contract":
		changes := make(map[string]string)
		for _, arg := range c.args[1:] {
			changes[arg.Key] = c.text(arg.Key, "")
		}
		s.create(c.subject(), c.number("cover", 100_000), changes)
	case "vote":
		s.vote(c)
	case "pass":
		s.run(t, command{"propose", c.args})
		s.closes = false
		s.vote(command{"vote", append(c.args, datadriven.CmdArg{Key: "agree", Vals: []string{"rest"}})})
	case "unable":
		for range must(time.ParseDuration(c.text("for", ""))) / record.UnableEvery {
			s.excuse(c)
			s.advance(record.UnableEvery)
		}
	case "cast":
		r := lastRound(s.question(c.args[1].Key))
		if c.has("leader") {
			s.cast[r.Leader] = c.subject()
		} else {
			s.cast[r.Ballots[len(r.Ballots)-1].Seats[c.number("seat", 0)-1].Validator] = c.subject()
		}
	case "stop", "start":
		s.stopped[s.who(c.subject())] = c.verb == "stop"
	case "advance":
		s.advance(must(time.ParseDuration(c.subject())))
	case "halt":
		s.now = s.now.Add(must(time.ParseDuration(c.subject())))
	case "proposers":
		s.proposers = must(strconv.Atoi(c.subject()))
	case "show":
		s.show(s.question(c.subject()))
	case "standing":
		v := s.who(c.subject())
		st := s.hall.Standings()[v]
		s.printf("%s agreed=%d lost=%d missed=%d misconduct=%d benched=%v duties=%d",
			c.subject(), st.Agreed, st.Lost, st.Missed, len(st.Misconduct), st.Benched, len(s.hall.Duties(v)))
	default:
		t.Fatalf("no command is named %q", c.verb)
	}
}

// speak runs the commands that only put records in the next block.
func (s *story) speak(c command) bool {
	if s.stage == nil {
		return false
	}
	first := len(s.next.Batches)
	switch c.verb {
	case "ask":
		r := record.Request{
			Kind: record.Ask, App: c.text("app", "insurer"), Key: c.subject(),
			Subject: c.text("contract", "kessa"), Body: []byte(c.text("args", "{}")),
		}
		if c.has("forged") {
			r.Signature = []byte("forged")
		}
		s.keys[record.QuestionFor(r.App, r.Key)] = r.Key
		s.request(r)
	case "appeal":
		key := c.text("key", fmt.Sprint(s.hall.Now().Height))
		s.request(appealOf(c.text("app", "claimant"), key, record.QuestionFor("insurer", c.subject())))
	case "propose":
		r := lastRound(s.question(c.subject()))
		from := r.Leader
		if c.has("from") {
			from = s.who(c.text("from", ""))
		}
		s.propose(from, r.Ballots[0].ID, c.text("answer", hours(c.text("hours", ""))))
	case "commit":
		s.commitSeats(c, s.ballot(c), true)
	case "reveal":
		b := s.ballot(c)
		for i, seat := range b.Seats {
			if r, ok := s.secrets[secret{b.ID, seat.Validator}]; ok && (!c.has("from") || c.seat(i+1, "from") != "") {
				r.Vote = cmp.Or(votes[c.text("as", "")], r.Vote)
				s.reveal(seat.Validator, r)
			}
		}
	case "hello":
		nonce := record.Nonce{byte(c.number("nonce", 0))}
		s.send(record.Batch{From: s.who(c.subject()), Hello: true, Records: record.Records{Nonces: []record.Nonce{nonce}}})
	case "change":
		s.changeBy(c)
	case "badshare":
		s.next.BadShares = append(s.next.BadShares, s.who(c.subject()))
	default:
		return false
	}
	for _, batch := range s.next.Batches[first:] {
		batch.Height -= uint64(c.number("at", 0))
	}
	return true
}

func (s *story) begin(t *testing.T, c command) {
	cfg := configFor(t, c.text("rules", "ladder"), c.number("validators", 100))
	cfg.MaxRounds, cfg.MaxOpen = c.number("rounds", cfg.MaxRounds), c.number("open", cfg.MaxOpen)
	*s = story{stage: newStage(t, cfg), secrets: make(map[secret]record.Reveal), narrator: narrator{
		keys: make(map[record.QuestionID]string), cast: make(map[record.Validator]string),
		told: make(map[any]bool), windows: make(map[*hall.Round]bool),
	}}
	s.twinned = true
	s.onBlock = func(effects hall.Effects) { s.tell(s.stage, effects) }
	s.create("kessa", c.number("cover", 100_000), nil)
}

func (s *story) who(name string) record.Validator {
	for v, known := range s.cast {
		if known == name {
			return v
		}
	}
	s.t.Fatalf("nobody is cast as %s", name)
	return 0
}

// ballot returns the latest ballot of the kind named, or else of any kind.
func (s *story) ballot(c command) *hall.Ballot {
	for _, b := range slices.Backward(lastRound(s.question(c.subject())).Ballots) {
		if kind := b.Kind.String(); c.text("ballot", kind) == kind {
			return b
		}
	}
	s.t.Fatalf("%s has no %s", c.subject(), c.text("ballot", ""))
	return nil
}

// commitSeats reports whether any seat had a commitment to make.
func (s *story) commitSeats(c command, b *hall.Ballot, again bool) (committed bool) {
	var proposal record.Digest
	if p := lastRound(s.question(c.subject())).Proposal; p != nil {
		proposal = p.Digest()
	}
	for i, seat := range b.Seats {
		vote := votes[c.seat(i+1, "agree", "differs", "moved", "silent")]
		if vote == 0 || seat.Committed > 0 && !again {
			continue
		}
		r := record.Reveal{Ballot: b.ID, Vote: vote}
		if vote.Dissents() {
			r.Dissent = &record.Dissent{Field: "hours", Answer: []byte(hours(c.text("own", "12")))}
		}
		if seat.Committed == 0 {
			s.secrets[secret{b.ID, seat.Validator}] = r
		}
		s.commit(seat.Validator, b.ID, record.CommitmentFor(b.ID, proposal, seat.Validator, vote, r.Salt))
		committed = true
	}
	return committed
}

func (s *story) vote(c command) {
	for b := s.ballot(c); isOpen(b); s.step() {
		busy := s.commitSeats(c, b, false) || len(b.Seats) == 0
		for i, seat := range b.Seats {
			if seat.Closed > 0 && seat.Revealed == 0 && votes[c.seat(i+1, "agree", "differs", "moved", "silent")] != 0 {
				s.reveal(seat.Validator, s.secrets[secret{b.ID, seat.Validator}])
				busy = true
			}
		}
		if !busy {
			return
		}
	}
}

func (s *story) excuse(c command) {
	b := s.ballot(c)
	for i, seat := range b.Seats {
		if trouble := map[string]record.Trouble{"pages": record.NoPages, "model": record.NoModel, "churning": record.Churning}[c.seat(i+1, "pages", "model", "churning")]; trouble != 0 {
			s.say(seat.Validator, record.Records{Unables: []record.Unable{{Ballot: b.ID, Trouble: trouble}}})
		}
	}
}

func (s *story) show(q *hall.Question) {
	line := fmt.Sprintf("%s is %v: rounds=%d position=%d", s.keys[q.ID], q.Status, len(q.Rounds), q.Position)
	if q.Disputed() {
		line += ", disputed"
	}
	if ahead := s.hall.WaitsBehind(q); ahead != nil {
		line += ", waits behind " + s.keys[ahead.ID]
	}
	s.printf("%s", line)
}
