// Package hall is the protocol: a deterministic state machine that every node
// runs over the same log. Records go in; duties and results come out.
//
// It has no clock, goroutine, disk or socket, and map order never shapes what
// it does. The first two groups of files are the way of a question. Read them
// from top to bottom, and the others when you meet something of theirs.
//
// The frame:
//
//	question.go    what it remembers
//	effects.go     what goes in and comes out
//	config.go      what the founders agreed on
//	hall.go        the order in which a block is applied
//
// From a request to a result:
//
//	requests.go    asking and appealing
//	round.go       leaders, and how many a question gets
//	seating.go     seeds, draws and ladders
//	proposal.go    the leader's answer
//	voting.go      commit, then reveal
//	steering.go    when a ballot closes, climbs or ends
//	spread.go      no operator or model family decides alone
//	verdict.go     acceptance and audits
//	appeal.go      hearing an outcome again
//	window.go      how long an outcome may be appealed
//	docket.go      finality in order, and settlement
//
// When ballots go slowly or badly:
//
//	dissent.go     why a ballot failed, and whether another round could help
//	urgency.go     how many seats to call, and where a second is worth most
//	pace.go        the hall's clock, and deadlines that follow the network
//	waiting.go     late seats and outages
//	overload.go    what gives way when there is more work than can be done
//	lifetime.go    when a question has had long enough
//
// Validators:
//
//	presence.go    who is keeping up with the log
//	idling.go      who keeps up with it, and does no work
//	standing.go    who is benched, and who may lead
//	roll.go        who is drawn last
//	membership.go  who comes and goes, and new settings
//
// Applications:
//
//	setup.go       publishing templates, creating contracts, and enrolling
//	budget.go      how much work and memory they may cause
//
// The rest decides nothing:
//
//	duties.go      telling validators what they owe
//	queries.go     looking things up
//	census.go      counts for operators
//	seats.go       how seats are encoded
//	register.go    finding a ballot by its id
//	prepare.go     work that can be done before a block is decided
//	warm.go        reading ahead, for speed
//	snapshot.go    saving and restoring the state
package hall
