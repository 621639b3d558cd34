package api_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// In these stories the log's day is 9 September 2001.

func TestARowIsNotCalledUnchangedForTermsThatAreOnlyBooked(t *testing.T) {
	n := rainNetwork(t)
	n.wantImport(rainBook, "imported 3 policies")
	const renewal, raise = "id,cover_from,cover_until,payout\nBW/1,2002-01-01,2002-12-31,150\n", "id,payout\nBW/1,150\n"
	n.wantImport(renewal, "imported 1 policy 0 new 0 amended 1 renewed", "--update")
	n.wantImport(renewal, "imported 1 policy 0 new 0 amended 0 renewed 1 unchanged", "--update")
	if said := n.imports(&os.Stderr, raise, "--update"); !strings.Contains(said, "already has terms from") {
		t.Errorf("a raise of the running period got %q", said)
	}
	n.wantImport("id,mm\nBW/1,25\n", "imported 1 policy 0 new 0 amended 0 renewed 1 unchanged", "--update")
}

func TestCoverByTheDayCanBeExtendedOnItsLastDay(t *testing.T) {
	n := rainNetwork(t)
	n.wantImport(strings.Replace(rainBook, "2001-12-31", "2001-09-09", 1), "imported 3 policies")
	const changes = "id,cover_until\nBW/1,2001-12-31\nBW/2,2001-09-09\n"
	n.wantImport(changes, "imported 2 policies 0 new 2 amended", "--update")
	n.wantImport(changes, "imported 2 policies 0 new 0 amended 0 renewed 2 unchanged", "--update")
	n.wantLife("BW/1", "create 2001-01-01 2001-09-09 100, amend 2001-09-10 2001-12-31 100")
	n.wantLife("BW/2", "create 2001-06-15 2002-06-14 100, amend 2001-09-10 2001-09-09 100")
}

func TestABooksLastDateIsCoveredThoughItsPolicyHasNoZone(t *testing.T) {
	r := onALedger(t)
	imports := func(rows, want string) {
		t.Helper()
		file := filepath.Join(t.TempDir(), "book.csv")
		check(t, os.WriteFile(file, []byte(rows), 0o600))
		said := r.written(&os.Stdout, "contract", "import", "by_incident", file, "--update", "--node", r.urls[0], "--node", r.urls[1])
		if !strings.Contains(strings.Join(strings.Fields(said), " "), want) {
			t.Errorf("the import says %q, want %q", said, want)
		}
	}
	const terms = ",2001-01-01,2001-12-31,http://a.example http://b.example,kessa,48,100,150\n"
	imports("id,cover_from,cover_until,sites,place,threshold_hours,payout,cover\nnext-day"+terms+"same-day"+terms, "2 new")
	const renewals = "id,cover_from,cover_until\nnext-day,2002-01-01,2002-12-31\nsame-day,2001-12-31,2002-12-31\n"
	imports(renewals, "2 renewed")
	imports(renewals, "2 unchanged")
	for _, id := range []string{"next-day", "same-day"} {
		revisions, err := r.client().PolicyHistory(t.Context(), id)
		check(t, err)
		var got []string
		for _, r := range revisions {
			got = append(got, r.From.Format(time.DateTime), r.Until.Format(time.DateTime))
		}
		if want := "2001-01-01 00:00:00, 2002-01-01 00:00:00, 2002-01-01 00:00:00, 2003-01-01 00:00:00"; strings.Join(got, ", ") != want {
			t.Errorf("%s is covered %v; want %s", id, got, want)
		}
	}
}
