package e2e

import "github.com/tallyhall/tallyhall/client"

// These stories of [TestTheDeskStatesNothingFalse] are about a node that is slow. They share their
// cluster, so each holds up its own browser's requests, and leaves the node alone.

const staleWarning = `"[" + document.querySelector("#stale").textContent + "]"`

// hang holds every request from now on, with no timeout, until the page calls resume.
func (b browser) hang() {
	b.eval(`(real => {
		const resumed = new Promise(resolve => window.resume = () => { window.fetch = real; resolve(); });
		window.fetch = (path, request) => resumed.then(() => real(path, { ...request, signal: undefined }));
	})(fetch)`)
}

func aHangIsToldAndThenForgotten(l lab) {
	token := l.enrolled("docker")
	l.insure("long_window", client.Policy{ID: "vallvik", Appellants: []string{"docker"}})
	b := l.signIn(l.Info.Nodes[0].URL, token)
	for _, page := range []struct{ route, shows string }{{"policies", "You pay none"}, {"queues", "Under appeal 0"}} {
		b.visit(page.route)
		b.await(pageText, page.shows)
		b.await(staleWarning, "[]")
		b.hang()
		b.await(staleWarning, "slow to answer")
		// By the page's clock the hang lasts an hour, so a pause in proportion to it would outlast the test.
		b.eval(`(real => Date.now = () => real() + 3600_000)(Date.now), resume()`)
		b.await(staleWarning, "[]")
	}
	l.ask("vallvik", "gale")
	b.await(firstQueue, "vallvik/gale")
}

func totalsGoSinglyAndEndWithTheirPage(l lab) {
	const underWay = `"[" + sums.filter(signal => !signal.aborted).length + " of " + sums.length + "]"`
	b := l.desk()
	b.visit("watches")
	b.eval(`window.sums = [], (real => window.fetch = (path, request) => !path.includes("/totals") || request.signal.aborted ? real(path, request)
		: new Promise((_, reject) => { sums.push(request.signal); request.signal.onabort = () => reject(request.signal.reason); }))(fetch)`)
	b.eval(`AbortSignal.timeout = () => new AbortController().signal`) // Only leaving the page may end one.
	b.visit("claims")
	b.await(underWay, "[1 of 1]")
	b.eval(`import("/explorer/claims.js").then(claims => { claims.totals("another", () => ({})); setTimeout(() => window.asked = true); })`)
	b.await(`window.asked + `+underWay, "true[1 of 1]")
	b.visit("claims?show=paid")
	b.await(underWay, "[1 of 2]")
	b.visit("watches")
	b.await(underWay, "[0 of 2]")
}
