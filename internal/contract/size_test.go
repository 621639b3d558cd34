package contract

import (
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
)

func TestATemplateOfTheSizeThatTheAPIStatesIsTaken(t *testing.T) {
	known.Bug(t, "W36", "too large")
	source := string(edited()) + "\n#"
	if _, err := Parse([]byte(source + strings.Repeat("x", 64<<10-len(source)))); err != nil {
		t.Error(err)
	}
}
