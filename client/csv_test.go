package client_test

import (
	"encoding/csv"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

func TestNoCellBeginsAsAFormulaWhereverARowIsParted(t *testing.T) {
	for _, text := range []string{"=2+5", "7;=2+5;", `7;"=2+5`, "7; ;;@SUM(1);-1;+1", "7\n=2+5", "7\t=2+5"} {
		object, _ := json.Marshal(map[string]string{"note": text})
		q := client.Question{Key: text, Reason: text, Contract: "@68e5", Template: "@one_off", Args: object, Answer: object, Metadata: object, PolicyMetadata: object}
		var file strings.Builder
		_ = csv.NewWriter(&file).WriteAll([][]string{q.CSV()})
		for _, separators := range []string{",", ";\t\n"} {
			for cell := range strings.FieldsFuncSeq(file.String(), func(c rune) bool { return strings.ContainsRune(separators, c) }) {
				if strings.IndexAny(strings.TrimLeft(cell, `" `), "=+-@") == 0 {
					t.Errorf("%q makes the cell %q", text, cell)
				}
			}
		}
		var metadata map[string]string
		cell := q.CSV()[slices.Index(strings.Split(client.CSVHeader, ","), "metadata")]
		if err := json.Unmarshal([]byte(cell), &metadata); err != nil || metadata["note"] != text {
			t.Errorf("the metadata %s has become %s", object, cell)
		}
	}
}
