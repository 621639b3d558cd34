package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

// runUntil starts a command that stays up, and returns its output as far as the first line that matches.
// If the command ends first, up is false.
func runUntil(t *testing.T, line string, args ...string) (output string, up bool, stop func()) {
	t.Helper()
	cmd := exec.Command(program, args...)
	out, err := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	stop = func() { _ = cmd.Process.Signal(syscall.SIGTERM); _, _ = io.Copy(io.Discard, out); _ = cmd.Wait() }
	t.Cleanup(stop)
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if output += lines.Text() + "\n"; strings.Contains(lines.Text(), line) {
			return output, true, stop
		}
	}
	return output, false, stop
}

func devInfo(t *testing.T, dir string) (info dev.Info) {
	t.Helper()
	file, err := os.ReadFile(filepath.Join(dir, dev.File))
	if err == nil {
		err = json.Unmarshal(file, &info)
	}
	if err != nil {
		t.Fatal(err)
	}
	return info
}

// EXPLORER.md: "start a new one with `tallyhall dev --appeal-window 5m`". It must take effect, or be refused as --validators is.
func TestDevIgnoresTheAppealWindow(t *testing.T) {
	sideBySide(t)
	dir := t.TempDir()
	args := []string{"dev", "--dir", dir, "--port", "0", "--validators", "4"}
	out, up, stop := runUntil(t, "Ctrl-C", args...)
	if !up {
		t.Fatal(out)
	}
	stop()
	if _, up, _ = runUntil(t, "Ctrl-C", append(args, "--appeal-window", "5m")...); !up {
		return // It refused.
	}
	reply, err := http.Get(devInfo(t, dir).Nodes[0].URL + "/v1/status")
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	var status client.NodeStatus
	if err := json.NewDecoder(reply.Body).Decode(&status); err != nil {
		t.Fatal(err)
	}
	if status.AppealWindowS != 300 {
		t.Errorf("dev --appeal-window 5m runs with a window of %g s, and says nothing of it", status.AppealWindowS)
	}
}

// dev must not destroy a file that it did not make.
func TestDevDestroysAFileOfTheUsers(t *testing.T) {
	sideBySide(t)
	dir := t.TempDir()
	file, own := filepath.Join(dir, "dev.json"), `{"database": "postgres://localhost/mine"}`
	if err := os.WriteFile(file, []byte(own), 0o644); err != nil {
		t.Fatal(err)
	}
	_, _, stop := runUntil(t, "Ctrl-C", "dev", "--dir", dir, "--port", "0", "--validators", "4")
	stop()
	if now, err := os.ReadFile(file); string(now) != own {
		t.Errorf("the user's own dev.json is gone: %v", err)
	}
}

// "Run on the same DIR, a network carries on where it stopped."
func TestDevNeverStartsAgainAfterARotation(t *testing.T) {
	sideBySide(t)
	dir := t.TempDir()
	args := []string{"dev", "--dir", dir, "--port", "0", "--validators", "4"}
	for _, before := range [][]string{{"contract", "cancel", dev.Contract}, {"app", "rotate", filepath.Join(t.TempDir(), "new.key"), "--revoke"}} { // The first is the control.
		out, up, stop := runUntil(t, "Ctrl-C", args...)
		if !up {
			t.Fatalf("control: %s", out)
		}
		if out, code := runProgram(t, nil, append(before, "--dir", dir)...); code != 0 {
			t.Fatal(out)
		}
		stop()
	}
	if out, up, _ := runUntil(t, "Ctrl-C", args...); !up {
		t.Errorf("the network does not start: %s", out)
	}
}

// "See the record in a browser: URL"
func TestTheDemosLinkLeadsNowhere(t *testing.T) {
	sideBySide(t)
	needBrowser(t)
	dir := t.TempDir()
	out, up, _ := runUntil(t, "See the record in a browser", "demo", "--dir", dir, "--port", "0")
	if !up {
		t.Fatal(out)
	}
	link := regexp.MustCompile(`in a browser: (http://[^/]+)/(#\S*?([0-9a-f]{32}))`).FindStringSubmatch(out)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	b := lab{t, nil, ctx}.signIn(link[1], devInfo(t, dir).Token)
	b.visit("claims/" + link[3])
	b.see("Proof checked") // the control
	b.visit("network")
	b.await("document.title", "Network")

	b.eval(fmt.Sprintf("location.hash = %q", link[2]))
	for strings.HasPrefix(b.eval("document.title"), "Network") {
		time.Sleep(50 * time.Millisecond)
	}
	if page := b.eval(`document.querySelector("main").innerText`); !strings.Contains(page, "Proof checked") {
		t.Errorf("%s/%s shows: %q", link[1], link[2], page)
	}
}
