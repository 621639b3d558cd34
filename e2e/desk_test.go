package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/chromedp/chromedp"

	"github.com/tallyhall/tallyhall/client"
)

const (
	figuresShown = `document.querySelector(".figures")?.innerText.replace(/\s+/g, " ")`
	focused      = `document.activeElement.tagName + " " + document.activeElement.innerText`
)

func aClerkClosesTheMonth(l lab) {
	for _, id := range []string{"zeta-freight", "zeta-steel"} {
		l.check(l.Client.Create(l.ctx, "port_closure", l.policy(id, "kessa", `"threshold_hours":48`)))
	}
	b := l.signIn(l.Info.Nodes[0].URL, l.Info.Token)
	b.aUsedNumberIsNoNewClaim()
	b.aNameFindsItsPolicy()
	b.nothingSeemsOwed()
	b.save("Export CSV", "Z-2")
	b.aDateIsOneStepBack()
	b.aPhoneHasItAll()
	b.thePagesCommandVerifies()
}

func (b browser) aUsedNumberIsNoNewClaim() {
	for i, number := range []string{"Z-1", "Z-2", "Z-1"} {
		b.visit("policies/zeta-freight")
		b.await(figuresShown, "Cover from any date")
		b.tabTo("New claim")
		b.press("\r" + number)
		b.await(`document.querySelector("#ask-args").innerText`, "Incident")
		b.press("\r")
		b.see("Proof checked")
		if noted := strings.Contains(b.eval("document.body.innerText"), "was filed before"); noted != (i == 2) {
			b.Errorf("at filing %d, that it was filed before is %v", i+1, noted)
		}
	}
	b.look("refiled")
}

func (b browser) aNameFindsItsPolicy() {
	b.search("Zeta Steel")
	b.await("location.hash", "policies/zeta-steel")
}

func (b browser) nothingSeemsOwed() {
	b.visit("claims?policy=zeta-freight")
	b.await(rows, "Z-1 Paid", "Z-2 Nothing due")
	b.await(figuresShown, "Paid 100 on final claims")
	b.look("repeats")
}

func (b browser) aPhoneHasItAll() {
	const cutOff = `[...document.querySelectorAll("td, nav")].filter(e => e.scrollWidth > e.clientWidth).map(e => e.innerText)`
	b.do(chromedp.EmulateViewport(360, 800))
	for _, route := range []string{"policies?q=zeta", "claims?policy=zeta-freight"} {
		b.visit(route)
		b.await(rows, "zeta-freight")
		if cut := b.eval(cutOff); cut != "" {
			b.Errorf("%s cuts off %q", route, cut)
		}
	}
	b.do(chromedp.EmulateViewport(1200, 800))
	if page := string(b.fetch(b.site + "/docs")); strings.Index(page, "<nav") > strings.Index(page, "<main") {
		b.Error("the reference's contents come after it")
	}
}

// save presses a button by keyboard, and returns the file that it makes. The button must keep the focus.
func (b browser) save(button, want string) string {
	b.Helper()
	b.eval(`window.saved = "", URL.createObjectURL = blob => (blob.text().then(text => window.saved = text), "#"), HTMLAnchorElement.prototype.click = () => {}`)
	b.tabTo(button)
	b.press("\r")
	b.await("window.saved", want)
	b.await(focused, "BUTTON "+button)
	return b.eval("window.saved")
}

func (b browser) aDateIsOneStepBack() {
	const field = `document.querySelector("main [name=from]")`
	before := b.eval("location.hash")
	b.eval(field + ".focus()")
	b.press("01012027")
	b.await("location.hash", "from=2027-01-01")
	b.eval("history.back()")
	b.await(`location.hash + " [" + `+field+`.value + "]"`, before+" []")
}

func (b browser) thePagesCommandVerifies() {
	b.visit("claims/" + client.QuestionID(b.Info.App, "Z-1"))
	b.see("Proof checked")
	file := b.save("Download the record", "rounds")
	words := strings.Fields(b.eval(`document.querySelector("main .command").textContent`))
	verify := exec.CommandContext(b.ctx, program, words[1:]...)
	verify.Dir = b.TempDir()
	b.check(os.WriteFile(filepath.Join(verify.Dir, words[2]), []byte(file), 0o600))
	b.expectOutput(verify, 0, "its record, template and terms are proved too")
}

// It halts the log, and so comes after every other story.
func theDeskNamesThoseWhoAreDown(l lab) {
	b := l.browse(l.Info.Nodes[0].URL)
	for _, v := range []int{2, 4, 5} {
		l.Cluster.Node(v).Kill()
	}
	for _, route := range []string{"validators", "network"} {
		b.visit(route)
		b.see("3 of 7 do not answer this node: v2, v4, v5.")
		b.look("down-" + route)
	}
	b.see("or the log has halted")
	b.visit("validators")
	b.await(rows, "v2 Down", "v4 Down", "v5 Down")
}
