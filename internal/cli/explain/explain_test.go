package explain_test

import (
	"os"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

// The leader's passage tries to clear the screen and forge a line of its own.
func ExampleStory() {
	at := func(seconds time.Duration) client.Moment {
		return client.Moment{Height: 1, Clock: seconds * time.Second}
	}
	explain.Story(os.Stdout, &client.Record{
		ID: "3f9c", App: "acme", Contract: "kessa-port", Args: []byte(`{}`), Status: client.Pending, Asked: at(10),
		Rounds: []client.Round{{
			Leader: 4, End: "rejected",
			Proposal: &client.Proposal{
				Answer: []byte(`{"hours":90}`), Award: 100, At: at(11),
				Evidence: []client.Evidence{{URL: "http://a.example", Passage: "shut\x1b[2J\nfinal"}},
			},
			Ballots: []client.Ballot{{
				Kind: "committee", Verdict: "fell", Decided: at(12), Rung: 4, Ladder: []client.Rung{{Seats: 4, Pass: 3, Fall: 2}},
				Seats: []client.Seat{
					{Validator: 0, Vote: "agree"},
					{Validator: 1, Vote: "differs", Dissent: &client.Dissent{Field: "hours", Answer: []byte(`{"hours":12}`)}},
					{Validator: 2, Vote: "moved"},
					{Validator: 3},
				},
			}},
		}},
	})
	// Output:
	// Question 3f9c on kessa-port
	//    0.0s  asked by acme with {}
	//
	// Round 1, led by v4
	//    1.0s  v4 proposes {"hours":90}, worth 100
	//            http://a.example
	//              “shut [2J final”
	//    2.0s  the committee fell: 1 for and 2 against, of 4 seats called (2 of 4 fell it)
	//            for      v0
	//            against  v1, on hours, having read {"hours":12}
	//            against  v2, and saw the sources change
	//            no vote  v3
	//          the committee did not pass the proposal
	//
	//          still pending
}
