package explain_test

import (
	"os"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

// The leader's passage tries to clear the screen and forge a line of its own. The
// appeal's hearing passes, which means that its appellant has lost.
func ExampleStory() {
	at := func(seconds time.Duration) client.Moment {
		return client.Moment{Height: 1, Clock: seconds * time.Second}
	}
	long, short := []byte(`{"hours":53}`), []byte(`{"hours":12}`)
	hearing := client.Hearing{Leader: 1, Verdict: "passed", Sure: true, Rung: 4, Bar: 2, Agreed: 2, Reveals: 3, Seats: []client.Seat{
		{Validator: 0, Revealed: 1, Answer: short},
		{Validator: 1, Revealed: 1, Answer: long, Agrees: true},
		{Validator: 2, Trouble: "the models could not be reached"},
		{Validator: 3, Revealed: 1, Answer: long, Agrees: true},
	}}
	first := client.Round{
		Hearing: hearing, Decided: at(12), Proposal: &client.Proposal{Answer: long, Award: 100},
		Evidence: []client.Evidence{{URL: "http://a.example", Passage: "shut\x1b[2J\nfinal"}, {URL: "http://b.example/rows.csv"}},
	}
	hearing.Seats, hearing.Reveals = hearing.Seats[1:2], 2
	explain.Story(os.Stdout, &client.Record{
		ID: "3f9c", App: "acme", Key: "claim-7", Contract: "kessa-port", Args: []byte(`{}`), Status: client.Accepted, Asked: at(10), Accepted: at(12),
		Rounds:  []client.Round{first, {Appeal: 1, Hearing: hearing, Upholds: true, Decided: at(15)}},
		Appeals: []client.Appeal{{Request: "a", App: "acme", Side: "payer", Filed: at(13), Result: "lost", Decided: at(15)}},
	}, client.Statement{Request: "a", Text: "It was only a day."})
	// Output:
	// Question 3f9c on kessa-port
	//    0.0s  asked by acme as claim-7, with {}
	//
	// Round 1, led by v1
	//          v0 was drawn first, but the lead passed on
	//          v1 proposes {"hours":53}, worth 100
	//            http://a.example
	//              “shut [2J final”
	//            http://b.example/rows.csv
	//    2.0s  the count passed: 2 of the 3 who answered agree, of 4 seats called (a sure count takes 2 of 4)
	//            agree   v1 v3  {"hours":53}
	//            differ  v0  {"hours":12}
	//            unheard v2  the models could not be reached
	//    2.0s  accepted, and open to appeal
	//
	//    3.0s  acme appeals, as the payer
	//            “It was only a day.”
	//
	// Round 2, led by v1
	//    5.0s  the count passed: 2 of the 2 who answered agree, of 1 seats called (a sure count takes 2 of 4)
	//            agree   v1  {"hours":53}
	//    5.0s  the payer lost the appeal: the answer stands
	//
	//          still accepted
}
