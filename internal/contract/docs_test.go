package contract

import (
	"os"
	"strings"
	"testing"
)

func TestEveryWholeTemplateInTheDocumentsIsSound(t *testing.T) {
	for _, name := range []string{"CONTRACTS.md", "RECIPES.md"} {
		blocks := strings.Split(string(must(os.ReadFile("../../docs/"+name))), "```yaml\nname:")[1:]
		for _, block := range blocks {
			source, _, _ := strings.Cut("name:"+block, "```")
			var report strings.Builder
			if errors, warnings := Report(&report, name, []byte(source)); errors+warnings > 0 {
				t.Errorf("%.30s\n%s", source, &report)
			}
		}
		if len(blocks) == 0 {
			t.Errorf("%s has no template", name)
		}
	}
}
