package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tallyhall/tallyhall/client"
)

const (
	figuresShown = `document.querySelector(".figures")?.innerText.replace(/\s+/g, " ")`
	focused      = `document.activeElement.tagName + " " + document.activeElement.innerText`
)

func aClerkClosesTheMonth(l lab) {
	for _, id := range []string{"zeta-freight", "zeta-steel"} {
		policy := l.policy(id, "kessa", `"threshold_hours":48`)
		policy.Currency = "NOK"
		l.check(l.Client.Create(l.ctx, "port_closure", policy))
	}
	b := l.signIn(l.Info.Nodes[0].URL, l.Info.Token)
	// Files are kept in the page, and not on the disk.
	b.aUsedNumberIsNoNewClaim()
	b.partOfAnIDFindsItsClaims()
	b.nothingSeemsOwed()
	b.anExportKeepsTheFocusAndTheZone()
	b.aDateIsOneStepBack()
	b.aPhoneHasItAll()
	b.thePagesCommandsVerify()

	b.visit("validators?show=month")
	b.see("The month has not ended", "Dissents")
	b.look("timesheet")
	b.save("Export CSV", "seats,votes")
	b.visit("validators/2")
	b.see("Dissents this month")

	token, _, err := l.Client.NewLimitedToken(l.ctx, "reinsurer", client.Limit{Prefix: "zeta-"}, time.Time{})
	l.check(err)
	l.signIn(l.Info.Nodes[1].URL, token).await(figuresShown, "Claims 2 2 final")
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

func (b browser) partOfAnIDFindsItsClaims() {
	b.search("Zeta Steel")
	b.await("location.hash", "policies/zeta-steel")
	b.visit("claims?policy=zeta")
	b.await(`document.querySelector(".names")?.innerText`, "zeta-freight", "zeta-steel")
	b.visit("claims?policy=Zeta+Fr")
	b.await(rows, "Z-1 Paid", "Z-2 Nothing due")
}

func (b browser) nothingSeemsOwed() {
	b.await(figuresShown, "Paid 100 NOK all that is due")
	b.look("repeats")
	b.visit("claims?policy=zeta-freight&show=nothing")
	b.await(`document.querySelectorAll("tbody tr").length + " " + `+rows, "1 Z-2")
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

// save presses a button by keyboard, and returns the file that it makes.
func (b browser) save(button, want string) string {
	b.Helper()
	b.eval(`window.saved = "", URL.createObjectURL = blob => (blob.text().then(text => window.saved = text), "#"), HTMLAnchorElement.prototype.click = () => {}`)
	b.tabTo(button)
	b.press("\r")
	b.await("window.saved", want)
	b.await(focused, "BUTTON "+button)
	return b.eval("window.saved")
}

func (b browser) anExportKeepsTheFocusAndTheZone() {
	b.eval(`Intl.DateTimeFormat.prototype.resolvedOptions = () => ({timeZone: "America/Los_Angeles"})`)
	if file := b.save("Export CSV", "Z-2"); !regexp.MustCompile(`(T[0-9:.]+-0[78]:00,[0-9-]*){2}`).MatchString(file) {
		b.Errorf("the times are not those of Los Angeles:\n%s", file)
	}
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

func (b browser) thePagesCommandsVerify() {
	runs := func(within, file, want string) {
		words := strings.Fields(b.eval(`document.querySelector("` + within + ` .command").textContent`))
		verify := exec.CommandContext(b.ctx, program, words[1:]...)
		verify.Dir = b.TempDir()
		b.check(os.WriteFile(filepath.Join(verify.Dir, words[2]), []byte(file), 0o600))
		b.expectOutput(verify, 0, want)
	}
	b.tabTo("Audit…")
	b.press("\r")
	file := b.save("Save the bundle", `{"total"`)
	b.see("Proved complete", "100\u00a0NOK")
	b.look("audit")
	runs("#audit", file, "100 NOK")

	b.visit("claims/" + client.QuestionID(b.Info.App, "Z-1"))
	b.see("Proof checked")
	runs("main", b.save("Download the record", "rounds"), "so is its record")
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
