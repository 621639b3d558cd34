package e2e

import "github.com/tallyhall/tallyhall/client"

// These stories of [TestTheDeskStatesNothingFalse] are about policies that have been changed.

// fileClaim leaves the edition as the form offers it.
func (b browser) fileClaim(policy, number string) {
	b.Helper()
	b.visit("policies/" + policy)
	b.tabTo("New claim")
	b.press("\r" + number)
	b.await(`document.querySelector("[name='args.incident']")?.name`, "args.incident")
	b.eval(`document.querySelector("[name='args.incident']").focus()`)
	b.press("gale\r")
}

// publishStricter makes a template under which the gale's closure is worth nothing.
func (l lab) publishStricter(name string) {
	l.publishVariant(name, "answer.hours > params.threshold_hours", "answer.hours > params.threshold_hours * 2.0")
}

func theFormLosesNoPayoutToAnOffer(l lab) {
	holder, token := client.NewHolder()
	l.publishStricter("stricter")
	l.insure("port_closure", client.Policy{ID: "oksvik", Holder: holder})
	l.insure("port_closure", client.Policy{ID: "pervik"})
	for _, id := range []string{"oksvik", "pervik"} {
		l.check(l.Client.Move(l.ctx, id, id+"/move", client.Move{Template: "stricter"}))
	}
	b := l.signIn(l.Info.Nodes[0].URL, token)
	b.fileClaim("oksvik", "OKS-1")
	b.await(pageText, "asked it again under edition 1: Paid")
	b.lacks("has not put this claim")

	// The network does not ask a payer's own claim again, so its page offers to.
	b = l.desk()
	b.fileClaim("pervik", "PER-1")
	b.see("which edition 2 of this policy does not pay for", "has not put this claim to edition 1")
	b.look("unasked")
	b.tabTo("Ask under edition 1…")
	b.press("\rPER-2")
	b.await(`document.querySelector("[name='args.incident']")?.value`, "gale")
	b.press("\r")
	b.await(pageText, "PER-2 Paid", "Edition 1")
	b.lacks("@edition")
}

func aKeptLossIsSaidToBeAnEarlierEditions(l lab) {
	l.publishVariant("kept")
	l.insure("port_closure", client.Policy{ID: "qvalvik"})
	l.check(l.Client.Move(l.ctx, "qvalvik", "qvalvik/move", client.Move{Template: "kept", Earlier: "keep"}))
	b := l.desk()
	b.visit("claims/" + l.ask("qvalvik", "gale"))
	b.await(pageText, "only an earlier edition of this policy can judge the incident", "asked it again under edition 1: Paid")
	b.lacks("cover runs from")
}

func whatIsToComeIsNotShownAsPresent(l lab) {
	holder, token := client.NewHolder()
	l.insure("port_closure", client.Policy{ID: "tysvik", Holder: holder})
	l.check(l.Client.Amend(l.ctx, "tysvik", "tysvik/1", client.Amendment{Params: []byte(`{"payout":7000}`)}))
	l.check(l.Client.Move(l.ctx, "tysvik", "tysvik/2", client.Move{Template: "long_window", Earlier: "replace", Propose: true}))
	b := l.signIn(l.Info.Nodes[0].URL, token)
	b.visit("policies/tysvik")
	b.await(figuresShown, "version 1")
	b.see("An amendment is booked, as version 2", "Losses from before the move would then be judged only by the new terms")
	b.look("booked")
}
