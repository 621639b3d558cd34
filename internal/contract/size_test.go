package contract

import (
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

func TestATemplateOfTheSizeThatTheAPIStatesIsTaken(t *testing.T) {
	source := string(edited()) + "\n#"
	if _, err := Parse([]byte(source + strings.Repeat("x", record.MaxTemplate-len(source)))); err != nil {
		t.Error(err)
	}
}
