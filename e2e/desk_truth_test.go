package e2e

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestTheDeskStatesNothingFalse(t *testing.T) {
	sideBySide(t)
	needBrowser(t)
	d := startWith(t, dev.Options{Validators: 4, AppealWindow: time.Second})
	lab{t, d, t.Context()}.publishVariant("long_window", "risk: 1e-9", "risk: 1e-9\n"+longWindow)
	togetherFor(t, d, 4*patience, map[string]func(lab){
		"a loss from before a move is paid":       aLossFromBeforeAMoveIsPaid,
		"history shows a move and past terms":     historyShowsAMoveAndPastTerms,
		"every page says when it is out of date":  everyPageSaysWhenItIsOutOfDate,
		"a cancelled policy has no cover left":    aCancelledPolicyHasNoCoverLeft,
		"each party is offered its own rights":    eachPartyIsOfferedItsOwnRights,
		"the boxes show the filter that applies":  theBoxesShowTheFilterThatApplies,
		"an edited appeal is not filed twice":     anEditedAppealIsNotFiledTwice,
		"an appeal that gets 503 is sent again":   anAppealThatGets503IsSentAgain,
		"cover has its last day and its gaps":     coverHasItsLastDayAndItsGaps,
		"an asker sees true counts":               anAskerSeesTrueCounts,
		"a window that closes first is queued":    aWindowThatClosesFirstIsQueued,
		"a long queue is counted, or is told of":  aLongQueueIsCountedOrToldOf,
		"a stranger fills no queue":               aStrangerFillsNoQueue,
		"a day with no midnight ends on time":     aDayWithNoMidnightEndsOnTime,
		"a quoted site is not called unheard":     aQuotedSiteIsNotCalledUnheard,
		"no date is the calendar's first":         noDateIsTheCalendarsFirst,
		"a phone breaks no word of a heading":     aPhoneBreaksNoWordOfAHeading,
		"an appeal keeps the focus in the page":   anAppealKeepsTheFocusInThePage,
		"the form loses no payout to an offer":    theFormLosesNoPayoutToAnOffer,
		"a kept loss is an earlier edition's":     aKeptLossIsSaidToBeAnEarlierEditions,
		"what is to come is not shown as present": whatIsToComeIsNotShownAsPresent,
		"a hang is told, and then forgotten":      aHangIsToldAndThenForgotten,
		"totals go singly and end with the page":  totalsGoSinglyAndEndWithTheirPage,
		"a search and a filter drop no match":     aSearchAndAFilterDropNoMatch,
		"mistakes are told in the desk's words":   mistakesAreToldInTheDesksWords,
		"a claim is retried from its queue":       aClaimIsRetriedFromItsQueue,
		"an adjuster is named, and rules":         anAdjusterIsNamedAndRulesInTheDesk,
		"every validator is counted":              everyValidatorIsCounted,
	})
}

const pageText = `document.querySelector("main").innerText.replace(/\s+/g, " ")`

func (b browser) lacks(text string) {
	b.Helper()
	if page := b.eval(pageText); strings.Contains(page, text) {
		b.Errorf("the page says %q:\n%s", text, page)
	}
}

func (l lab) desk() browser { return l.signIn(l.Info.Nodes[0].URL, l.Info.Token) }

// insure makes a policy on the port of the same name, which a gale has closed.
func (l lab) insure(template string, p client.Policy) {
	p.Cover, p.Params = client.Cover{From: world.Dawn}, l.termsAt(p.ID)
	l.check(l.Client.Create(l.ctx, template, p))
	l.report(closure(p.ID, "gale", 60))
}

func (l lab) enrolled(app string) (token string) {
	public, private, err := ed25519.GenerateKey(nil)
	l.check(err)
	l.check(l.Client.Enrol(l.ctx, client.Application{Name: app, Key: public, Allowance: 10}))
	return record.Token(app, private)
}

func aLossFromBeforeAMoveIsPaid(l lab) {
	holder, token := client.NewHolder()
	l.insure("port_closure", client.Policy{ID: "arvik"})
	l.insure("port_closure", client.Policy{ID: "asker", Holder: holder})
	l.publishVariant("second")
	for _, id := range []string{"arvik", "asker"} {
		l.check(l.Client.Move(l.ctx, id, id+"/move", client.Move{Template: "second", Earlier: "keep"}))
	}
	b := l.desk()
	b.visit("policies/arvik")
	b.tabTo("New claim")
	b.press("\rCLM-1")
	b.see("Start with the newest")
	b.await(`document.querySelector("[name='args.incident']")?.name`, "args.incident")
	b.press("\tOnly\tgale\r") // The other edition's template comes meanwhile, and must not wipe what is typed.
	b.see("Paid 250,000")

	claimant, err := client.New(client.Config{Nodes: l.Cluster.URLs(), Token: token})
	l.check(err)
	q, err := claimant.Ask(l.ctx, "asker", "CLM-2", []byte(`{"incident":"gale"}`))
	l.check(err)
	b.visit("claims/" + q.ID)
	b.see("The network has asked it again under edition 1")
}

func historyShowsAMoveAndPastTerms(l lab) {
	l.insure("port_closure", client.Policy{ID: "brevik"})
	l.check(l.Client.Amend(l.ctx, "brevik", "brevik/1", client.Amendment{Params: []byte(`{"payout":7000}`)}))
	l.check(l.Client.Move(l.ctx, "brevik", "brevik/2", client.Move{Template: "long_window", Params: []byte(`{"payout":9000}`), Earlier: "replace"}))
	b := l.desk()
	b.visit("policies/brevik")
	b.see("Moved, as edition 2", "template: port_closure → long_window", "payout: 250,000 → 7,000", "payout: 7,000 → 9,000")
	b.look("moved")
}

func everyPageSaysWhenItIsOutOfDate(l lab) {
	l.insure("port_closure", client.Policy{ID: "dalvik"})
	l.ask("dalvik", "gale")
	site, down := l.meddle(1, func(_ string, reply any) any { return reply })
	b := l.signIn(site, l.Info.Token)
	for _, route := range []string{"policies", "search?q=operator", "claims?policy=dalvik"} {
		down.Store(false)
		b.visit(route)
		if strings.HasPrefix(route, "claims") {
			b.tabTo("dalvik/gale")
		}
		down.Store(true)
		b.see("What you see may be out of date")
	}
}

func aCancelledPolicyHasNoCoverLeft(l lab) {
	l.insure("port_closure", client.Policy{ID: "eidvik"})
	l.check(l.Client.Cancel(l.ctx, "eidvik", "eidvik/1", client.Cancellation{}))
	b := l.desk()
	b.visit("policies/eidvik")
	b.await(pageText, "Cover left 0")
}

func eachPartyIsOfferedItsOwnRights(l lab) {
	holder, token := client.NewHolder()
	auditor, stranger := l.enrolled("auditor"), l.enrolled("stranger")
	l.enrolled("agent")
	l.insure("long_window", client.Policy{ID: "fosvik", Holder: holder, Askers: []string{"agent"}, Appellants: []string{"auditor"}, Public: true})
	id := l.ask("fosvik", "gale")
	l.wait(id, client.UntilAccepted)
	b := l.signIn(l.Info.Nodes[0].URL, token)
	b.visit("claims/" + id)
	b.see("Appeal…", "Claimant (you)")
	b.lacks("4 appeals left")

	b = l.signIn(l.Info.Nodes[0].URL, stranger)
	b.visit("claims/" + id)
	b.see("Time left to appeal")
	b.lacks("Appeal…")
	b.lacks("(you)")

	b = l.signIn(l.Info.Nodes[0].URL, auditor)
	b.visit("policies/fosvik")
	b.see("Terms now")
	b.lacks("New claim")

	// The desk has no rule of its own: it shows the payer whatever the node says.
	site, _ := l.meddle(0, func(name string, reply any) any {
		if name == "rights" {
			return client.Rights{Side: "payer", Window: &client.Window{Until: time.Now().Add(time.Hour), AppealsLeft: 7}}
		}
		return reply
	})
	b = l.signIn(site, l.Info.Token)
	b.visit("claims/" + id)
	b.see("7 appeals left")
	b.lacks("Appeal…")
}

func theBoxesShowTheFilterThatApplies(l lab) {
	const to = `document.querySelector("main [name=to]")`
	b := l.desk()
	b.visit("claims?from=2025-03-03&to=2025-03-03")
	b.eval(to + ".focus()")
	b.press("04")
	b.await(`location.hash.includes("to=2025-03-03")`, "false")
	b.eval("history.back()")
	b.await(`location.hash + " " + `+to+".value", "to=2025-03-03 2025-03-03")

	// The next page never comes, and a filter is changed meanwhile.
	b.eval(`window.fetch = () => new Promise(() => {}), addEventListener("hashchange", () => window.moved = true), location.hash = "#/claims?app=agent"`)
	b.await("window.moved", "true")
	b.eval(`document.querySelector("main [name=policy]").focus()`)
	b.press("gull\r")
	b.await("location.hash", "policy=gull", "app=agent")
}

// appealWithReply appeals a new policy's claim at the desk. The node takes the appeal, and a script gives the first reply in its place.
func (l lab) appealWithReply(policy, script string) (browser, string) {
	l.insure("long_window", client.Policy{ID: policy})
	id := l.ask(policy, "gale")
	b := l.desk()
	b.visit("claims/" + id)
	b.eval(`(real => window.fetch = async (path, request) => {
		const reply = await real(path, request);
		if (request.method !== "POST") return reply;
		window.fetch = real;
		` + script + `
	})(fetch)`)
	b.tabTo("Appeal…")
	b.press("\rThe port was open.\t\r")
	return b, id
}

func anEditedAppealIsNotFiledTwice(l lab) {
	b, id := l.appealWithReply("gravik", `throw new Error("the reply is lost");`)
	b.see("Sending it again is safe", "The payer lost the appeal")
	b.eval(`document.querySelector("#appeal textarea").focus()`)
	b.press(" On Tuesday.\t\r")
	b.see("Your appeal has been filed already")
	if _, heard := l.wait(id, client.UntilHeard); len(heard.Appeals) != 1 {
		l.Errorf("%d appeals were filed", len(heard.Appeals))
	}
}

func anAppealThatGets503IsSentAgain(l lab) {
	b, id := l.appealWithReply("nesvik", `return Response.json({ detail: "this node cannot be sure" }, { status: 503 });`)
	const problem = `document.querySelector("#appeal [role=alert]").textContent`
	b.await(problem+` !== "" || !document.querySelector("dialog[open]")`, "true")
	if said := b.eval(problem); said != "" {
		l.Errorf("it gave up with %q", said)
	}
	if _, heard := l.wait(id, client.UntilHeard); len(heard.Appeals) != 1 {
		l.Errorf("%d appeals were filed", len(heard.Appeals))
	}
}

func coverHasItsLastDayAndItsGaps(l lab) {
	year := time.Now().Year() + 2
	midnight := func(month time.Month) time.Time { return time.Date(year, month, 11, 0, 0, 0, 0, time.Local) }
	l.check(l.Client.Create(l.ctx, "port_closure", client.Policy{ID: "husvik", Cover: client.Cover{Until: midnight(time.February)}, Params: l.termsAt("husvik")}))
	b := l.desk()
	b.visit("policies/husvik")
	b.await(pageText, "Cover until 10 Feb")
	l.check(l.Client.Renew(l.ctx, "husvik", "husvik/1", client.Renewal{From: midnight(time.April), Until: midnight(time.May)}))
	b.await(pageText, "Cover until 10 May", fmt.Sprintf("no cover from 11 Feb %d, 00:00 to 11 Apr", year))
}

func anAskerSeesTrueCounts(l lab) {
	broker := l.enrolled("broker")
	l.insure("long_window", client.Policy{ID: "isvik", Askers: []string{"broker"}})
	l.ask("isvik", "gale")
	b := l.signIn(l.Info.Nodes[0].URL, broker)
	// An appeal is over in a moment, so every open claim stands in for one under appeal.
	b.eval(`(real => window.fetch = (path, request) => real(path.replace("disputed=true", "status=open"), request))(fetch)`)
	b.visit("queues")
	b.await(pageText, "Under appeal 1")
	b.visit("policies")
	b.lacks("There are none yet")
	b.tabTo("See all that you may read")
	b.press("\r")
	b.await(rows, "isvik")
}

func aQuotedSiteIsNotCalledUnheard(l lab) {
	l.insure("long_window", client.Policy{ID: "jarvik"})
	id := l.ask("jarvik", "gale")
	l.wait(id, client.UntilAccepted)
	site, _ := l.meddle(2, func(_ string, reply any) any {
		told, _ := reply.(map[string]any)
		rounds, _ := told["rounds"].([]any)
		for _, round := range rounds {
			round.(map[string]any)["evidence"] = []client.Evidence{{URL: "http://a.example/gale", Passage: "It was closed."}}
			round.(map[string]any)["gaps"] = []client.Gap{{Site: "a.example", URL: "http://a.example/gale", Status: "unheard", Reason: "it is down"}}
		}
		return reply
	})
	b := l.signIn(site, l.Info.Token)
	b.visit("claims/" + id)
	b.see("It was closed.", "it is down")
	b.lacks("not heard")
}

func noDateIsTheCalendarsFirst(l lab) {
	cover := client.Cover{From: time.Date(1, time.January, 2, 0, 0, 0, 0, time.UTC), Waiting: "24h"}
	l.check(l.Client.Create(l.ctx, "port_closure", client.Policy{ID: "kalvik", Cover: cover, Params: l.termsAt("kalvik")}))
	b := l.desk()
	for _, route := range []string{"policies?q=kalvik", "policies/kalvik"} {
		b.visit(route)
		b.see("any date")
		b.lacks("Jan 1 ")
		b.lacks("Jan 1,")
	}
}

func aPhoneBreaksNoWordOfAHeading(l lab) {
	const broken = `[...document.querySelectorAll("h1")].filter(h => {
		const word = new Range(), text = document.createTreeWalker(h, NodeFilter.SHOW_TEXT).nextNode();
		word.setStart(text, 0), word.setEnd(text, /\w*/.exec(text.data)[0].length);
		return word.getClientRects().length > 1;
	}).map(h => h.innerText).join()`
	l.insure("port_closure", client.Policy{ID: "langesundfjord"})
	b := l.desk()
	b.do(chromedp.EmulateViewport(320, 640))
	for _, route := range []string{"claims", "validators", "network", "policies/langesundfjord"} {
		b.visit(route)
		b.eval(`document.documentElement.style.fontSize = "200%"`)
		if words := b.eval(broken); words != "" {
			b.Errorf("%s breaks %q", route, words)
		}
	}
}

func anAppealKeepsTheFocusInThePage(l lab) {
	l.insure("long_window", client.Policy{ID: "melvik"})
	b := l.desk()
	b.visit("claims/" + l.ask("melvik", "gale"))
	for _, left := range []string{"1 appeal left", "no appeals left"} { // After the last, the button is gone for good.
		b.tabTo("Appeal…")
		b.press("\rThe port was open.\t\r")
		b.see(left)
		b.await(`document.querySelector("main").contains(document.activeElement)`, "true")
	}
}

func aSearchAndAFilterDropNoMatch(l lab) {
	holder, token := client.NewHolder()
	l.insure("long_window", client.Policy{ID: "wharf-zed", Holder: holder})
	l.insure("long_window", client.Policy{ID: "old-wharf"})
	claimant, err := client.New(client.Config{Nodes: l.Cluster.URLs(), Token: token})
	l.check(err)
	_, err = claimant.Ask(l.ctx, "wharf-zed", "WH-1", []byte(`{"incident":"gale"}`))
	l.check(err)
	_, err = l.Client.Ask(l.ctx, "old-wharf", "WH-1", []byte(`{"incident":"gale"}`))
	l.check(err)
	b := l.desk()
	for _, route := range []string{"search?q=WH-1", "policies?q=wharf"} {
		b.visit(route)
		b.await(rows, "wharf-zed", "old-wharf")
	}
}

func mistakesAreToldInTheDesksWords(l lab) {
	b := l.browse(l.Info.Nodes[0].URL)
	b.see("The claims desk")
	b.tabTo("Sign in")
	b.press("\rth_" + strings.Repeat("ab", 32) + "\r")
	b.see("No policy has this holder")
	b.eval(`document.activeElement.select()`)
	b.press(l.Info.Token + "\r")
	b.see("Sign out")

	b.visit("policies/my-contract")
	b.see(`No policy has the id "my-contract"`)
	b.visit("claims?from=2025-03-04&to=2025-03-03")
	b.see("These dates run backward")
	b.eval(`import("/explorer/parts.js").then(parts => window.left = "Closes in " + parts.countdown(new Date(0).toJSON()).textContent)`)
	b.await("window.left", "Closes in a moment")
}

func everyValidatorIsCounted(l lab) {
	site, _ := l.meddle(0, func(name string, reply any) any {
		if name == "validators" {
			return []client.Validator{{Index: 0}, {Index: 1, Absent: true}, {Index: 2, Trouble: "its model does not answer"}, {Index: 3, Benched: true}}
		}
		return reply
	})
	b := l.browse(site + "/#/validators")
	b.await(figuresShown, "Serving 1 of 4", "Absent 1", "Troubled 1", "Benched 1")
	b.look("troubled")
}

const firstQueue = `document.querySelector(".queue")?.innerText`

// An appeal that is lost opens its side's window afresh, and not the other's.
func aWindowThatClosesFirstIsQueued(l lab) {
	holder, token := client.NewHolder()
	l.insure("long_window", client.Policy{ID: "rorvik", Holder: holder})
	id := l.ask("rorvik", "gale")
	l.wait(id, client.UntilAccepted)
	_, err := l.Client.Appeal(l.ctx, id, "rorvik/appeal", "It was shorter.")
	l.check(err)
	l.wait(id, client.UntilHeard)
	for _, c := range []struct {
		side    string
		earlier time.Duration
		want    string
	}{{"payer", 0, "rorvik/gale"}, {"claimant", time.Minute, "There are none"}} {
		b := l.signIn(l.Info.Nodes[0].URL, token)
		// The node is asked as if the day ahead ended with one side's window, or just before. A stall of the log puts both windows off, so the end is read each time.
		b.eval(fmt.Sprintf(`(real => window.fetch = async (path, request) => {
			if (!path.includes("_before=")) return real(path, request);
			const { windows } = await (await real("v1/questions/%s", request)).json();
			const end = new Date(Date.parse(windows.%s.appealable_until) - %d);
			return real(path.replace(/_before=[^&]*/, "_before=" + encodeURIComponent(end.toJSON())), request);
		})(fetch)`, id, c.side, c.earlier.Milliseconds()))
		b.visit("queues")
		b.await(firstQueue, c.want)
	}
}

func aStrangerFillsNoQueue(l lab) {
	token := l.enrolled("shipper")
	shipper, err := client.New(client.Config{Nodes: l.Cluster.URLs(), Token: token})
	l.check(err)
	l.insure("long_window", client.Policy{ID: "svelvik", Appellants: []string{"shipper"}})
	l.insure("long_window", client.Policy{ID: "ulvik", Askers: []string{"shipper"}})
	ask := func(c *client.Client, contract, key string) {
		q, err := c.Ask(l.ctx, contract, key, []byte(`{"incident":"gale"}`))
		l.check(err)
		l.wait(q.ID, client.UntilAccepted)
	}
	for i := range 8 {
		ask(l.Client, "svelvik", fmt.Sprint("svelvik/", i))
	}
	ask(shipper, "ulvik", "our-claim")
	b := l.signIn(l.Info.Nodes[0].URL, token)
	b.visit("queues")
	b.await(firstQueue, "our-claim", "svelvik/0")
	b.look("queues-with-others")
}

// The desk reads 300 claims at a time. More than that follow the insurer's: from another payer, and from the reader itself.
func TestOnePayersFloodHidesNoOthersClaim(t *testing.T) {
	needBrowser(t)
	l := lab{t, startWith(t, dev.Options{Validators: 4, AppealWindow: time.Second}), t.Context()}
	l.publishVariant("long_window", "risk: 1e-9", "risk: 1e-9\n"+longWindow)
	enrol := func(app string) (c *client.Client, token string) {
		public, private, err := ed25519.GenerateKey(nil)
		l.check(err)
		l.check(l.Client.Enrol(l.ctx, client.Application{Name: app, Key: public, Allowance: 1000}))
		token = record.Token(app, private)
		c, err = client.New(client.Config{Nodes: l.Cluster.URLs(), Token: token})
		l.check(err)
		return c, token
	}
	ask := func(c *client.Client, contract, key string, times int) {
		var asking errgroup.Group
		asking.SetLimit(50)
		for i := range times {
			asking.Go(func() error {
				q, err := c.Ask(l.ctx, contract, fmt.Sprint(key, i), []byte(`{"incident":"gale"}`))
				if err == nil {
					_, err = c.Wait(l.ctx, q.ID, client.UntilAccepted)
				}
				return err
			})
		}
		l.check(asking.Wait())
	}
	shipper, token := enrol("shipper")
	insurer, _ := enrol("insurer")
	l.insure("long_window", client.Policy{ID: "svelvik", Appellants: []string{"shipper"}})
	l.check(insurer.Create(l.ctx, "long_window", client.Policy{ID: "ulvik", Askers: []string{"shipper"}, Cover: client.Cover{From: world.Dawn}, Params: l.termsAt("svelvik")}))
	ask(insurer, "ulvik", "insurers-", 1)
	ask(l.Client, "svelvik", "flood-", 301)
	b := l.signIn(l.Info.Nodes[0].URL, token)
	b.visit("queues")
	b.await(firstQueue, "flood-", "insurers-0")

	ask(shipper, "ulvik", "ours-", 301)
	b.visit("policies")
	b.visit("queues")
	b.await(firstQueue, "ours-", "flood-", "insurers-0")
}

// A node whose peers stall cannot tell that a token has not been revoked, and says 503.
func TestASignInOutlastsAStallOfTheNodesPeers(t *testing.T) {
	sideBySide(t)
	needBrowser(t)
	l := lab{t, startWith(t, dev.Options{Validators: 4}), t.Context()}
	b, peers := l.browse(l.Info.Nodes[0].URL), l.Cluster.Nodes[1:]
	b.see("The claims desk")
	b.tabTo("Sign in")
	for _, peer := range peers {
		peer.Pause()
		defer peer.Resume()
	}
	b.eval(`(alert => new MutationObserver(() => window.told ||= alert.textContent).observe(alert, { childList: true }))(document.querySelector("#sign-in [role=alert]"))`)
	b.press("\r" + l.Info.Token + "\r")
	b.await("window.told", "cannot be sure", "whether the whole network has halted")
	for _, peer := range peers {
		peer.Resume()
	}
	b.see("Sign out", "Export CSV")
}

func aDayWithNoMidnightEndsOnTime(l lab) {
	b := l.desk()
	_, err := chromedp.Call(b.tab, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: "America/Santiago"})
	l.check(err)
	b.eval(`window.fetch = path => new Promise(() => { if (path.includes("asked_before")) window.asked = path; }), location.hash = "#/claims?to=2025-09-07"`)
	b.await("window.asked", "asked_before=2025-09-08T03")
}
