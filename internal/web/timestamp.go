package web

var (
	stampWords = wordSet("updated published posted modified generated retrieved refreshed ago")
	dateWords  = wordSet(`last first page at on of a an just now today yesterday t z am pm utc gmt cet cest bst est edt pst pdt st nd rd th
		s m h d sec secs second seconds min mins minute minutes hour hours day days week weeks
		mon tue wed thu fri sat sun monday tuesday wednesday thursday friday saturday sunday
		jan feb mar apr may jun jul aug sep sept oct nov dec
		january february march april june july august september october november december`)
)

// isTimestamp reports whether a line says when the page was made, and nothing
// else. "Updated: closed for 53 hours" says more, and a date in a sentence is a fact.
func isTimestamp(line []byte) (stamped bool) {
	var buffer [maxWord]byte
	for word, rest := nextWord(line, &buffer); len(word) > 0; word, rest = nextWord(rest, &buffer) {
		if stampWords[string(word)] {
			stamped = true
		} else if !dateWords[string(word)] {
			return false
		}
	}
	return stamped
}
