package article

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func drawnText(random *rand.Rand, pieces []string) string {
	var text strings.Builder
	for range random.IntN(12) {
		text.WriteString(pieces[random.IntN(len(pieces))])
	}
	return text.String()
}

func TestAPlainRunEndsAtTwoSpacesOrAtWhatIsNotPrintable(t *testing.T) {
	random, end := rand.New(rand.NewPCG(1, 2)), regexp.MustCompile(`  |[^ -~]|$`)
	for range 50_000 {
		text := drawnText(random, []string{"a", "!", "~", " ", " ", "harbour", "closed at", "\n", "\x7f", "é", "\xff"})
		if got, want := plainRun(text), end.FindStringIndex(text)[0]; got != want {
			t.Fatalf("in %q, got %d, and not %d", text, got, want)
		}
	}
}

func TestAQuickLookRulesOutNoSignOfAShell(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pieces := strings.Split(`LOADİNG|Loading|Please wait|redirecting|...|{{|}}|`+"\n"+`| |<div |id=|=|"|'|root|app|__next|<app-root|></|>|</`, "|")
	for range 200_000 {
		text := drawnText(random, pieces)
		if waiting.MatchString(strings.ToLower(text)) && !mayBeWaiting([]byte(text)) || hasEmptyMount([]byte(text)) != emptyMount.MatchString(text) {
			t.Fatalf("it misjudges %q", text)
		}
	}
}
