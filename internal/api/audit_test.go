package api_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// settle has so many claims end, one after another.
func (n *network) settle(count int) (ended []*client.Question) {
	for i := range count {
		id := n.ask(fmt.Sprint("claim-", i))
		n.runUntil(id, certificate.Final)
		q, err := n.client().Get(n.t.Context(), id)
		check(n.t, err)
		ended = append(ended, q)
	}
	return ended
}

func (n *network) bundle(c *client.Client, from, until time.Time) (lines []client.AuditLine) {
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	for line, err := range c.Audit(ctx, from, until) {
		check(n.t, err)
		lines = append(lines, line)
	}
	return lines
}

// audit checks a bundle as a file of it would be. With retotal, its forger has had the wit to put the total right.
func (n *network) audit(lines []client.AuditLine, retotal bool) error {
	verifier, err := client.NewVerifier(n.config.Network.String(), n.group.Key.String())
	check(n.t, err)
	auditor := verifier.Auditor()
	for _, line := range copyOfLines(n.t, lines) {
		if retotal && line.Total != nil {
			line.Total = &auditor.Total
		}
		if err := auditor.Take(line); err != nil {
			return err
		}
	}
	return auditor.Finish()
}

func copyOfLines(t testing.TB, lines []client.AuditLine) (copied []client.AuditLine) {
	text, err := json.Marshal(lines)
	check(t, cmp.Or(err, json.Unmarshal(text, &copied)))
	return copied
}

func shapeOf(lines []client.AuditLine) string {
	var words []string
	for _, line := range lines {
		for form, row := range map[string]*client.AuditRow{"%d<": line.Before, "%d": line.Result, ">%d": line.After} {
			if row != nil {
				words = append(words, fmt.Sprintf(form, row.Seq))
			}
		}
	}
	return fmt.Sprint(strings.Join(words, " "), " ", lines[len(lines)-1].Total.Paid)
}

func TestABundleHasExactlyItsPeriod(t *testing.T) {
	virtual.Test(t, testABundleHasExactlyItsPeriod)
}

func testABundleHasExactlyItsPeriod(t *testing.T) {
	n, never := newNetwork(t), time.Time{}
	if lines := n.bundle(n.client(), never, never); len(lines) != 2 || n.audit(lines, false) != nil {
		t.Errorf("a book with no results gives %+v", lines)
	}
	q := n.settle(4)
	for want, span := range map[string][2]time.Time{
		"1 2 3 4 [{ 2 150}]":  {never, never},
		"1< 2 3 >4 [{ 1 50}]": {q[1].EndedAt, q[3].EndedAt},
		"2< 3 4 []":           {q[1].EndedAt.Add(time.Millisecond), q[3].EndedAt.Add(time.Millisecond)},
		"1< >2 []":            {q[0].EndedAt.Add(time.Millisecond), q[1].EndedAt},
		">1 []":               {never, q[0].EndedAt},
		"4< []":               {q[3].EndedAt.Add(time.Millisecond), never},
	} {
		lines := n.bundle(n.client(), span[0], span[1])
		if err := n.audit(lines, false); shapeOf(lines) != want || err != nil {
			t.Errorf("got %s, %v; want %s", shapeOf(lines), err, want)
		}
	}
	n.expect(0, "GET /v1/audit?until=2100-01-01T00:00:00Z", "", 422, "has not ended")
	n.expect(0, "GET /v1/audit?from=2100-01-01T00:00:00Z", "", 422, "begins before it ends")
	n.expect(0, "GET /v1/audit", "", 401, "unauthenticated", nobody)
	_, holder := client.NewHolder()
	n.expect(0, "GET /v1/audit", "", 403, "enrolled application", bearer(holder))
}

func TestNoForgedBundlePasses(t *testing.T) {
	virtual.Test(t, testNoForgedBundlePasses)
}

func testNoForgedBundlePasses(t *testing.T) {
	n := newNetwork(t)
	q := n.settle(5)
	whole := n.bundle(n.client(), time.Time{}, time.Time{})
	others := n.bundle(n.clientWith(n.enrol("rival")), time.Time{}, time.Time{})
	for _, lines := range [][]client.AuditLine{whole, n.bundle(n.client(), q[1].EndedAt, q[3].EndedAt), n.bundle(n.client(), q[2].EndedAt, time.Time{})} {
		check(t, n.audit(lines, true))
		fails := func(what string, retotal bool, forge func(forged []client.AuditLine) []client.AuditLine) {
			t.Helper()
			if err := n.audit(forge(copyOfLines(t, lines)), retotal); !errors.Is(err, client.ErrBadProof) {
				t.Errorf("%s, with %s: %v", shapeOf(lines), what, err)
			}
		}
		for i := range lines {
			for end := i + 1; end <= len(lines); end++ {
				fails(fmt.Sprintf("lines %d to %d left out", i, end), true, func(l []client.AuditLine) []client.AuditLine { return slices.Delete(l, i, end) })
			}
			for j, extra := range slices.Concat(lines, whole) {
				fails(fmt.Sprintf("line %d added at %d", j, i+1), true, func(l []client.AuditLine) []client.AuditLine { return slices.Insert(l, i+1, extra) })
			}
			if row := lines[i].Result; row != nil {
				fails("a result passed off as before", true, func(l []client.AuditLine) []client.AuditLine {
					return slices.Replace(l, 1, i+1, client.AuditLine{Before: row})
				})
				fails("a result passed off as after", true, func(l []client.AuditLine) []client.AuditLine {
					return slices.Replace(l, i, len(l)-1, client.AuditLine{After: row})
				})
			}
		}
		for what, alter := range map[string]func(l []client.AuditLine){
			"a payment raised":       func(l []client.AuditLine) { l[2].Result.Paid++ },
			"another currency":       func(l []client.AuditLine) { l[2].Result.Currency = "JPY" },
			"a statement altered":    func(l []client.AuditLine) { l[2].Result.Proof.Statement[40]++ },
			"two rows in a line":     func(l []client.AuditLine) { l[2].After = l[2].Result },
			"a later start":          func(l []client.AuditLine) { l[0].Period.From = l[0].Period.From.Add(time.Millisecond) },
			"a later end":            func(l []client.AuditLine) { l[0].Period.Until = l[0].Period.Until.Add(time.Millisecond) },
			"an earlier last":        func(l []client.AuditLine) { l[0].Period.Last-- },
			"another owner's period": func(l []client.AuditLine) { l[0] = others[0] },
		} {
			fails(what, true, func(l []client.AuditLine) []client.AuditLine { alter(l); return l })
		}
		fails("another total", false, func(l []client.AuditLine) []client.AuditLine {
			l[len(l)-1].Total.Paid = []client.Paid{{Payments: 1, Amount: big.NewInt(7)}}
			return l
		})
	}
}

func TestALyingNodeCannotShortenABundle(t *testing.T) {
	virtual.Test(t, testALyingNodeCannotShortenABundle)
}

func testALyingNodeCannotShortenABundle(t *testing.T) {
	n := newNetwork(t)
	_, old := n.curl(0, "GET /v1/audit", "")
	_, stale := n.curl(0, "GET /v1/audit?nonce=another&from="+n.settle(3)[2].EndedAt.UTC().Format(time.RFC3339Nano), "")
	q := n.settle(4) // Only the last is new.
	for what, lie := range map[string]func(*client.AuditStart){
		"an old period":     func(s *client.AuditStart) { check(t, json.Unmarshal([]byte(old), s)) },
		"a stale period":    func(s *client.AuditStart) { check(t, json.Unmarshal([]byte(stale), s)) },
		"too late a start":  func(s *client.AuditStart) { s.Before = q[2] },
		"too early a start": func(s *client.AuditStart) { s.Before = q[0] },
		"no start":          func(s *client.AuditStart) { s.Before = nil },
		"an earlier last":   func(s *client.AuditStart) { s.Period.Last-- },
	} {
		liar := n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v1/audit" {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			var start client.AuditStart
			_, text := n.curl(0, "GET "+r.URL.RequestURI(), "")
			check(t, json.Unmarshal([]byte(text), &start))
			lie(&start)
			check(t, json.NewEncoder(w).Encode(start))
		}))
		if got := shapeOf(n.bundle(n.client().From(liar), q[2].EndedAt, time.Time{})); got != "2< 3 4 []" {
			t.Errorf("with %s, the bundle is %s", what, got)
		}
		n.urls = n.urls[:liar] // Otherwise most of the nodes would soon be liars.
	}
}

func TestTheCommandsWriteAndVerifyABundle(t *testing.T) {
	n, file := newNetwork(t), filepath.Join(t.TempDir(), "bundle.jsonl")
	n.settle(3)
	const total = "paid     150 with no currency, by 2 of them"
	if said := n.written(&os.Stdout, "audit", file, "--from", "2001-09-01", "--zone", "Europe/Paris", "--node", n.urls[0]); !strings.Contains(said, total) {
		t.Fatalf("audit says %q", said)
	}
	whole, err := os.ReadFile(file)
	check(t, err)
	check(t, os.WriteFile(file, []byte("\ufeff"+strings.ReplaceAll(string(whole), "\n", "\r\n")), 0o600))
	if said := n.written(&os.Stdout, "verify", file); !strings.Contains(said, total) || !strings.Contains(said, "from 2001-08-31T22:00:00Z") {
		t.Errorf("verify says %q", said)
	}
	lines := strings.SplitAfter(string(whole), "\n")
	check(t, os.WriteFile(file, []byte(strings.Join(slices.Delete(lines, 3, 4), "")), 0o600))
	if code := n.command("verify", file); code != 5 {
		t.Errorf("without its last result, verify exits %d", code)
	}
}
