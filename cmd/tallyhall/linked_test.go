package main

import (
	"os/exec"
	"regexp"
	"testing"
)

// What is not in an operator's binary cannot be switched on by a flag or a file.
func TestTheOperatorsBinaryHoldsNoLiar(t *testing.T) {
	linked, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, found := range regexp.MustCompile(`(?m)^.*/internal/lab/(liar|sim|bench|check|outside|command)\b.*$`).FindAll(linked, -1) {
		t.Errorf("tallyhall links %s, which belongs in tallyhall-lab", found)
	}
}
