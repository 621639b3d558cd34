package e2e

import (
	"fmt"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

// These stories of [TestTheDeskStatesNothingFalse] are about claims that end unresolved.

// unresolvedOn makes a claim about an incident of which no site has heard, and waits for its end.
func (l lab) unresolvedOn(asker *client.Client, policy, number string) string {
	l.report(server.Story{Place: policy, Incident: "squall", Status: "nothing_yet"})
	q, err := asker.Decide(l.ctx, policy, number, []byte(`{"incident":"squall"}`))
	if l.check(err); q.Outcome != client.OutcomeUnresolved {
		l.Fatalf("the claim is %+v", q)
	}
	return q.ID
}

func queueText(title string) string {
	return fmt.Sprintf(`[...document.querySelectorAll(".queue")].find(q => q.innerText.startsWith(%q))?.innerText.replace(/\s+/g, " ")`, title)
}

// choose presses a button, and waits for the dialog that it opens.
func (b browser) choose(button string) {
	b.Helper()
	b.tabTo(button)
	b.press("\r")
	b.await(`Boolean(document.querySelector("dialog[open]"))`, "true")
}

func (b browser) enter(field, value string) {
	b.eval(fmt.Sprintf(`document.querySelector("dialog[open] [name='%s']").value = %q`, field, value))
}

func (b browser) submit() { b.eval(`document.querySelector("dialog[open] form").requestSubmit()`) }

func (l lab) clientOf(token string) *client.Client {
	c, err := client.New(client.Config{Nodes: l.Cluster.URLs(), Token: token})
	l.check(err)
	return c
}

func aClaimIsRetriedFromItsQueue(l lab) {
	holder, token := client.NewHolder()
	l.insure("port_closure", client.Policy{ID: "retrith", Holder: holder})
	l.unresolvedOn(l.clientOf(token), "retrith", "RET-1")
	l.report(closure("retrith", "squall", 60))

	b := l.signIn(l.Info.Nodes[0].URL, token)
	b.visit("queues")
	b.await(queueText("To retry"), "To retry 1", "RET-1")
	b.tabTo("RET-1")
	b.press("\r")
	b.choose("Retry…")
	b.look("retry")
	b.submit()
	b.await(pageText, "/retry Paid", "This is a retry of an unresolved claim")
	b.visit("queues")
	b.await(queueText("To retry"), "To retry 0")
}

// A queue shows eight claims, and then asks the node for their count.
func aLongQueueIsCountedOrToldOf(l lab) {
	holder, token := client.NewHolder()
	l.insure("port_closure", client.Policy{ID: "longnes", Holder: holder})
	claimant := l.clientOf(token)
	first := l.unresolvedOn(claimant, "longnes", "LONG")
	ids := []string{first}
	for i := range 8 {
		q, err := claimant.Ask(l.ctx, "longnes", fmt.Sprint("LONG-", i), []byte(`{"incident":"squall"}`))
		l.check(err)
		ids = append(ids, q.ID)
	}
	for _, id := range ids {
		l.wait(id, client.UntilFinal)
	}
	b := l.signIn(l.Info.Nodes[0].URL, token)
	b.visit("queues")
	b.await(queueText("To retry"), "To retry 9")

	b.eval(`window.format = Number.prototype.toLocaleString, addEventListener("error", event => event.preventDefault()),
		Number.prototype.toLocaleString = () => { throw new Error("planted") }`)
	b.see("could not draw this page", "out of date")
	b.eval(`Number.prototype.toLocaleString = window.format`)
	b.await(`document.getElementById("stale").textContent === ""`, "true")
}

func anAdjusterIsNamedAndRulesInTheDesk(l lab) {
	holder, token := client.NewHolder()
	l.insure("port_closure", client.Policy{ID: "rulham", Holder: holder})
	surveyor := l.signIn(l.Info.Nodes[0].URL, l.enrolled("surveyor"))
	payer, claimant := l.desk(), l.signIn(l.Info.Nodes[0].URL, token)
	agree := func(proposal string) {
		claimant.visit("policies/rulham")
		claimant.await(pageText, proposal)
		claimant.choose("Agree…")
		claimant.look("agree")
		claimant.submit()
		claimant.await(pageText+`.includes("The payer proposes")`, "false")
	}
	payer.visit("policies/rulham")
	payer.choose("Name an adjuster…")
	payer.enter("args.adjuster", "surveyor")
	payer.submit()
	agree("The payer proposes that surveyor be the adjuster")

	claim := l.unresolvedOn(l.clientOf(token), "rulham", "RUL-1")
	rule := func(hours, span string) {
		surveyor.choose("Rule…")
		surveyor.see(span)
		surveyor.enter("args.closed", "true")
		surveyor.enter("args.hours", hours)
		surveyor.enter("reason", "From the port’s log.")
	}
	surveyor.visit("queues")
	surveyor.await(queueText("To rule on"), "To rule on 1", "RUL-1")
	surveyor.tabTo("RUL-1")
	surveyor.press("\r")
	rule("12", "Whatever date you give")
	surveyor.look("rule")
	surveyor.submit()
	surveyor.await(`document.querySelector("#rule [role=alert]").innerText`, "Began")
	surveyor.enter("args.began", "2025-06-01T06:00")
	surveyor.submit()
	surveyor.await(pageText, "/ruling Denied", "Its answer is a person’s word", "From the port’s log.")
	surveyor.lacks("How the validators answered")

	payer.visit("claims/" + claim)
	payer.await(pageText, "It has had a ruling")
	payer.choose("Sign its date…")
	payer.enter("args.began", "2025-06-01")
	payer.submit()
	agree("began on 2025-06-01")
	surveyor.visit("claims/" + claim)
	rule("53", "Both sides have signed")
	surveyor.enter("args.began", "2025-06-01T06:00")
	surveyor.submit()
	surveyor.await(pageText, "/dated-ruling Paid", "Paid 250,000", "the policy’s adjuster, and not its sources")
	surveyor.look("ruling")
	surveyor.visit("queues")
	surveyor.await(queueText("To rule on"), "To rule on 0")
}
