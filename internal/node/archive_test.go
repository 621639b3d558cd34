package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

var archiveFaults = flag.Duration("archive-faults", 30*time.Second, "how long validators and their archive are killed for")

func (n *network) useArchive(cfg archive.Config) {
	cfg.Keep = config.Duration(time.Second)
	n.refit(func(s *home.Settings) { s.Archive, s.KeepLog = &cfg, config.Duration(5*time.Second) })
}

// dropAll waits until these validators have on their disks nothing that has ended so far.
func (n *network) dropAll(validators ...int) {
	head := n.gauge(validators[0], "height")
	for _, v := range validators {
		n.await("history to be dropped", func() bool { return n.gauge(v, "archive_dropped_height") >= head })
	}
}

// request makes one with the token, which is a POST if it has a key. The status is 0 if there is no reply.
func (n *network) request(v int, path, key, body string) (status int, _ string) {
	request, _ := http.NewRequestWithContext(n.ctx, http.MethodGet, n.Cluster.Nodes[v].URL+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+n.Info.Token)
	if key != "" {
		request.Method = http.MethodPost
		request.Header.Set("Idempotency-Key", key)
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer reply.Body.Close()
	said, err := io.ReadAll(reply.Body)
	if err != nil {
		return 0, err.Error()
	}
	return reply.StatusCode, string(said)
}

const claimsPath = "/v1/contracts/" + dev.Contract + "/questions"

func TestArchivedClaimsAreServedAsBeforeOrNotAtAll(t *testing.T) {
	n := start(t)
	v, folder := n.Cluster.Nodes, n.archiveFolder()
	n.ask(5)
	n.agree(0, 1, 2, 3)
	first := "/v1/questions/" + n.asked[0]
	replies, events := map[string]string{}, n.eventsAt(1)
	for _, path := range []string{first, first + "/record", first + "/export", claimsPath + "?limit=3", "/v1/history?limit=5&detail=records",
		"/v1/questions?ended_before=" + time.Now().UTC().Format(time.RFC3339Nano)} {
		var status int
		if status, replies[path] = n.request(1, path, "", ""); status != http.StatusOK {
			t.Fatal(path, status, replies[path])
		}
	}
	asBefore := func(v int) {
		t.Helper()
		for path, want := range replies {
			if _, got := n.request(v, path, "", ""); got != want {
				t.Errorf("validator %d gives %s as %s, and not %s", v, path, got, want)
			}
		}
		sameID := func(a, b client.Event) bool { return a.ID == b.ID }
		if got := n.eventsAt(v); len(got) < len(events) || !slices.EqualFunc(got[:len(events)], events, sameID) {
			t.Errorf("validator %d has the events %v", v, got)
		}
		repeated, said := n.request(v, claimsPath, "claim-0", `{"args":{}}`)
		reused, _ := n.request(v, claimsPath, "claim-0", `{"args":{},"metadata":{"a":1}}`)
		if repeated != http.StatusAccepted || !strings.Contains(said, `"ended_at"`) || reused != http.StatusConflict {
			t.Errorf("at validator %d a reused key gets %d, and a repeat %d: %s", v, reused, repeated, said)
		}
	}
	n.useArchive(archive.Config{Dir: folder})
	n.dropAll(0, 1, 2, 3)
	asBefore(1)
	if said := n.doctorOnArchive(1); !strings.HasPrefix(said, "ok") {
		t.Errorf("the doctor says %q", said)
	}

	n.prunePast(0, 1, 2)
	n.must(errors.Join(v[3].Wipe(), v[3].Start(), v[3].WaitReady(n.ctx)))
	if n.said(3, "old results have been checked in the archive") == 0 {
		t.Error("a wiped node copied all history")
	}

	n.must(os.Rename(folder, folder+".away"))
	for path, want := range replies { // It may still answer from the pages that it has cached, as when it was the donor.
		if status, said := n.request(2, path, "", ""); status != http.StatusServiceUnavailable && said != want {
			t.Errorf("just after losing its archive, %s gives %d: %s", path, status, said)
		}
	}
	status, said := n.request(2, claimsPath, "claim-0", `{"args":{}}`)
	if status != http.StatusServiceUnavailable && (status != http.StatusAccepted || !strings.Contains(said, `"ended_at"`)) {
		t.Errorf("just after losing its archive, a repeat gets %d: %s", status, said)
	}
	v[2].Kill()
	n.must(errors.Join(v[2].Start(), v[2].WaitReady(n.ctx)))
	for path := range replies {
		if status, said := n.request(2, path, "", ""); status != http.StatusServiceUnavailable {
			t.Errorf("with no archive, %s gives %d: %s", path, status, said)
		}
	}
	if status, said := n.request(2, claimsPath, "claim-0", `{"args":{}}`); status != http.StatusServiceUnavailable {
		t.Errorf("with no archive, a repeat gets %d: %s", status, said)
	}
	n.await("the alert", func() bool { return n.gauge(2, "archive_failing") == 1 && n.gauge(2, "archive_read_errors_total") > 0 })
	v[0].Kill() // The wiped one must now vote.
	n.ask(3)
	for _, id := range n.asked[5:] {
		if status, said := n.request(2, "/v1/questions/"+id+"?wait=final&timeout=2m", "", ""); !strings.Contains(said, `"status":"final"`) {
			t.Errorf("with no archive, a new claim gets %d: %s", status, said)
		}
	}
	n.must(os.Rename(folder+".away", folder))
	asBefore(2)
	asBefore(3)
	n.agree(1, 2, 3)
	if ended := n.status(2).Ended; ended != 8 {
		t.Errorf("%d questions have ended, of 8", ended)
	}
	n.await("the alert to end", func() bool { return n.gauge(2, "archive_failing") == 0 })
}

func TestARejoinKeepsYoungHistoryOnItsDiskAndTheDoctorSeesAnEmptyArchive(t *testing.T) {
	n := start(t)
	v, folder := n.Cluster.Nodes, n.archiveFolder()
	n.useArchive(archive.Config{Dir: folder})
	n.ask(1)
	n.agree(0)
	n.dropAll(0, 1, 2, 3)
	v[3].Kill()
	v[3].Home.Settings.Archive = &archive.Config{Dir: folder} // which keeps a week
	n.prunePast(0, 1, 2)
	n.must(errors.Join(v[3].Home.SaveSettings(), v[3].Wipe(), v[3].Start(), v[3].WaitReady(n.ctx)))
	n.Cluster.Stop()

	n.must(errors.Join(os.RemoveAll(folder), os.Mkdir(folder, 0o700)))
	stopped := n.doctorOnArchive(1)
	n.startAll()
	n.must(n.Cluster.WaitReady(n.ctx))
	if running := n.doctorOnArchive(1); !strings.Contains(stopped, "it lacks") || !strings.Contains(running, "it lacks") {
		t.Errorf("of an empty archive, the doctor says %q, and then %q", stopped, running)
	}
	if status, said := n.request(3, "/v1/questions/"+n.asked[0]+"/record", "", ""); status != http.StatusOK {
		t.Errorf("a claim that was to be kept for a week gives %d: %s", status, said)
	}
}

func (n *network) doctorOnArchive(v int) string {
	said, _ := exec.CommandContext(n.ctx, os.Args[0], "doctor", "--dir", n.Cluster.Nodes[v].Home.Dir, "--url", n.Info.World).CombinedOutput()
	for line := range strings.Lines(string(said)) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[1] == "archive" {
			return strings.TrimSpace(line)
		}
	}
	return string(said)
}

// Validators move and drop a pack about every second, so the faults strike at every step of that.
func TestKillingValidatorsAndTheirArchiveLosesNothing(t *testing.T) {
	n := start(t)
	shared := newFaultyArchive(n)
	n.useArchive(shared.Config)
	busy, stop := context.WithTimeout(n.ctx, *archiveFaults)
	defer stop()
	var clerks sync.WaitGroup
	var mu sync.Mutex
	results, statuses := map[string]string{}, map[int]int{}
	for clerk := range 8 {
		clerks.Go(func() {
			var keys []string
			for i := 0; busy.Err() == nil; i++ {
				key := fmt.Sprint("load-", clerk, "-", i)
				if status, _ := n.request(rand.N(4), claimsPath, key, `{"args":{}}`); status != http.StatusAccepted {
					continue
				}
				keys = append(keys, key)
				for try := range 4 {
					old, v := keys[rand.N(len(keys))], rand.N(4)
					path, body, id := claimsPath, `{"args":{}}`, client.QuestionID(n.Info.App, old)
					if try > 0 {
						path, body, old = "/v1/questions/"+id, "", ""
					}
					status, said := n.request(v, path, old, body)
					var q struct{ Proof json.RawMessage }
					_ = json.Unmarshal([]byte(said), &q)
					mu.Lock()
					statuses[status]++
					isOther := q.Proof != nil && results[id] != "" && results[id] != string(q.Proof)
					if isOther || !slices.Contains([]int{0, http.StatusOK, http.StatusAccepted, http.StatusServiceUnavailable}, status) {
						t.Errorf("validator %d gives %s as %d: %s", v, id, status, said)
					} else if q.Proof != nil {
						results[id] = string(q.Proof)
					}
					mu.Unlock()
				}
			}
			mu.Lock()
			defer mu.Unlock()
			for _, key := range keys {
				n.asked = append(n.asked, client.QuestionID(n.Info.App, key))
			}
		})
	}
	clerks.Go(func() {
		for busy.Err() == nil {
			time.Sleep(2*time.Second + rand.N(6*time.Second))
			killErr := shared.kill()
			time.Sleep(rand.N(2 * time.Second))
			if err := errors.Join(killErr, shared.start()); err != nil {
				t.Error(err)
			}
		}
	})
	for kills := 1; busy.Err() == nil; kills++ {
		time.Sleep(rand.N(2 * time.Second))
		victim := n.Cluster.Nodes[rand.N(4)]
		victim.Kill()
		if kills%4 == 0 {
			n.must(victim.Wipe())
		}
		n.must(errors.Join(victim.Start(), victim.WaitReady(n.ctx)))
	}
	clerks.Wait()
	t.Logf("%d were acknowledged, and blocks up to %.0f of %.0f dropped; replies by status: %v", len(n.asked), n.gauge(1, "archive_dropped_height"), n.gauge(1, "height"), statuses)

	n.agree(0)
	n.dropAll(0, 1, 2, 3)
	n.agree(0, 1, 2, 3)
	for v := range n.Cluster.Nodes {
		endings := map[string]int{}
		for after, ended := uint64(0), n.status(v).Ended; after < ended; {
			page, err := n.Client.HistoryAt(n.ctx, v, after, 100, client.Results)
			n.must(err)
			for _, entry := range page.Ended {
				endings[entry.Question.ID]++
			}
			after = page.Next
		}
		for _, id := range n.asked {
			if status, said := n.request(v, "/v1/questions/"+id+"/record", "", ""); status != http.StatusOK || endings[id] != 1 {
				t.Fatalf("at validator %d, %s ended %d times, and its record is %d: %.300s", v, id, endings[id], status, said)
			}
		}
		if n.said(v, "data is damaged") > 0 {
			t.Error(n.lastLoggedLineWith(v, "data is damaged"))
		}
	}
}

// Every disk is lost, and the network goes on from one backup. The archive also has, and all have marked, what came after that.
func TestARecoveryFromABackupKeepsTheArchiveButNotWhatItGaveUp(t *testing.T) {
	known.Long(t)
	n, backup := start(t), filepath.Join(t.TempDir(), "backup")
	v := n.Cluster.Nodes
	n.useArchive(archive.Config{Dir: n.archiveFolder()})
	n.ask(3)
	n.agree(0)
	n.dropAll(0, 1, 2, 3)
	n.prunePast(1)
	n.command("backup", backup, "--unencrypted", "--dir", v[1].Home.Dir)
	givenUp, err := n.Client.Decide(n.ctx, dev.Contract, "given-up", json.RawMessage("{}"))
	n.must(err)
	n.dropAll(0, 1, 2, 3)
	n.Cluster.Stop()
	for _, each := range v {
		n.must(errors.Join(each.Wipe(), os.Remove(each.Home.MarkFile())))
	}
	n.command("restore", backup, "--dir", v[1].Home.Dir)
	n.must(n.recover("--accept-loss"))
	n.startAll()
	n.agree(0, 1, 2, 3)
	n.dropAll(0, 1, 2, 3)
	for i := range v {
		if status, said := n.request(i, "/v1/questions/"+givenUp.ID, "", ""); status != http.StatusNotFound {
			t.Errorf("validator %d gives %d for what was given up: %.300s", i, status, said)
		}
	}
}

// archiveFolder outlasts the validators.
func (n *network) archiveFolder() string {
	dir := filepath.Join(n.options.Dir, "archive")
	n.must(os.MkdirAll(dir, 0o700))
	return dir
}
