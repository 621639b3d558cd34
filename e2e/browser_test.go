package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// findBrowser returns "" if there is none. One that is named by
// $TALLYHALL_BROWSER must work, so that CI cannot skip these tests unnoticed.
func findBrowser() string {
	// A browser that is named cannot be skipped, so CI names one. It is unset so that a machine with none can run
	// the rest. Not measured; the nearest entry is journal/explorer.md.
	if named := os.Getenv("TALLYHALL_BROWSER"); named != "" {
		return named
	}
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	return ""
}

func needBrowser(t *testing.T) {
	if findBrowser() == "" {
		t.Skip("there is no Chromium here; install it, or name one in $TALLYHALL_BROWSER")
	}
}

// A browser is headless Chromium, on one node's explorer.
type browser struct {
	lab
	tab  context.Context
	site string
}

// browse fails the test if a script throws, or the page's policy is broken.
func (l lab) browse(site string) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findBrowser()), chromedp.DisableGPU, chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium has none for root.
	}
	allocator, release := chromedp.NewExecAllocator(l.ctx, options...)
	tab, closeTab := chromedp.NewContext(allocator)
	messages, done := chromedp.Console(tab), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range messages {
			if err != nil {
				return
			}
			if m.Source != "network" && (m.IsException() || m.Type == "error") {
				l.Errorf("the console says: %s", m)
			}
		}
	}()
	l.Cleanup(func() { closeTab(); release(); <-done })
	b := browser{l, tab, site}
	b.do(chromedp.EmulateViewport(1200, 800), chromedp.Navigate(site))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	b.check(chromedp.Do(b.tab, steps...))
}

func (b browser) eval(script string) string {
	b.Helper()
	text, err := chromedp.Run(b.tab, chromedp.Evaluate[string]("String("+script+")"))
	b.check(err)
	return text
}

// visit returns once the page is there. Until then the last one shows, which may have the same words and links.
func (b browser) visit(route string) {
	b.Helper()
	b.eval(fmt.Sprintf(`(was => {
		addEventListener("hashchange", () => window.arriving = false, {once: true});
		location.hash = %q;
		window.arriving = location.href !== was;
	})(location.href)`, "#/"+route))
	b.await(`window.arriving || document.querySelector("main").ariaBusy`, "null")
}

func (b browser) press(keys string) { b.do(chromedp.KeyEvent(keys)) }

// search starts with the shortcut. Unlike a keyboard, the driver types the
// slash even though the page has taken the key, so it is typed over.
func (b browser) search(text string) {
	b.Helper()
	b.press("/")
	b.eval("document.activeElement.select()")
	b.press(text + "\r")
}

// await waits until a script gives text that has all of want in it.
func (b browser) await(script string, want ...string) {
	b.Helper()
	deadline := time.Now().Add(patience)
	for _, text := range want {
		for got := b.eval(script); !strings.Contains(got, text); got = b.eval(script) {
			if time.Now().After(deadline) {
				b.Fatalf("%s never had %q in it:\n%s", script, text, got)
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func (b browser) see(want ...string) { b.Helper(); b.await("document.body?.innerText", want...) }

// tabTo presses Tab until the focus is on something that says text.
func (b browser) tabTo(text string) {
	b.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); { // It may not be on the page yet.
		if b.press("\t"); b.eval("document.activeElement.innerText") == text {
			return
		}
	}
	b.Fatalf("the keyboard cannot reach %q", text)
}

// violations lists what axe finds wrong. It is run from outside, since the page's policy allows no other script.
const violations = `window.found = undefined, axe.run().then(
	r => window.found = "done" + r.violations.map(v => "\n" + v.help + ": " + v.nodes[0].html).join(""), e => window.found = "done: " + e)`

// audit needs the file that $TALLYHALL_AXE names, which scripts/check-explorer fetches.
func (b browser) audit(name string) {
	b.Helper()
	// It finds faults of accessibility, and is off since axe must be fetched. CI sets it, and so should you when a
	// page changes. Not measured; the nearest entry is journal/explorer.md.
	file := os.Getenv("TALLYHALL_AXE")
	if file == "" {
		return
	}
	if b.eval("typeof axe") == "undefined" {
		_, err := chromedp.Run(b.tab, chromedp.Evaluate[bool](string(b.read(file))+";true"))
		b.check(err)
	}
	b.eval("(" + violations + ")")
	b.await("window.found", "done")
	if found := b.eval("window.found"); found != "done" {
		b.Errorf("axe on %s%s", name, strings.TrimPrefix(found, "done"))
	}
}

// look checks that the page fits a phone and a desk, and passes axe, in the dark and in the light.
// With $TALLYHALL_SCREENSHOTS it saves a picture of each in that directory.
func (b browser) look(name string) {
	b.Helper()
	b.await(`document.querySelector("main").ariaBusy`, "null")
	for _, screen := range []struct {
		width  int64
		scheme string
	}{{360, "dark"}, {1200, "light"}} {
		width := screen.width
		b.do(chromedp.EmulateViewport(width, 800))
		b.eval(fmt.Sprintf("document.documentElement.style.colorScheme = %q", screen.scheme))
		b.audit(fmt.Sprint(name, " at ", width))
		if over := b.eval("document.documentElement.scrollWidth - document.documentElement.clientWidth"); over != "0" {
			b.Errorf("%s is %s pixels too wide for a screen of %d", name, over, width)
		}
		// Set this to look over a change of layout. It is off since no test reads the pictures. Not
		// measured; the nearest entry is journal/explorer.md.
		if dir := os.Getenv("TALLYHALL_SCREENSHOTS"); dir != "" {
			picture, err := chromedp.Run(b.tab, chromedp.FullScreenshot(100))
			b.check(err)
			b.check(os.WriteFile(filepath.Join(dir, fmt.Sprintf("%s-%d.png", name, width)), picture, 0o644))
		}
	}
}
