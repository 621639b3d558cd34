package knob
import ("os";"strings")
func has(s string) bool { return strings.Contains(os.Getenv("K"), s) }
var All, Later, Late, Decided, Proposed, Appeal, Text = has("all"), has("later"), has("tardy"), has("decided"), has("proposed"), has("appeal"), has("text")
