package article

import (
	"bytes"
	"hash/maphash"
	"maps"
)

// names is what an id, or a list of classes, says.
type names struct {
	setting setting
	hash    uint64 // of its words. That leaves out digits, by which boxes of one kind are numbered
	label   label
}

// namesOf judges by whole words, so that "top-ad" and "commentList" count, and "headline" and "commentary" do not.
func namesOf(text string) (all names) {
	written, hidden := []byte(text), setting(0)
	for name := range bytes.FieldsSeq(written) {
		words := wordsOfName(name)
		hidden |= hiddenNames[string(name)]
		all.hash += words.hash
		all.setting |= settingOfName(name, words)
		if all.label != articleText {
			all.label = labelAfter(all.label, name, words)
		}
	}
	if hidden != 0 && !shownWhenWide.Match(written) {
		all.setting |= hidden
	}
	return all
}

// A wordKind says which of our lists a word is in.
type wordKind uint8

const (
	textWord wordKind = 1 << iota
	summaryWord
	articleWord
	plainWord
	describingWord
	editorWord
)

type knownWord struct {
	kind    wordKind
	setting setting
}

// knownWords has all those lists in one, since a page has thousands of names.
var knownWords = func() map[string]knownWord {
	known := map[string]knownWord{}
	for word, setting := range settingOfWord {
		known[word] = knownWord{setting: setting}
	}
	for kind, words := range map[wordKind]map[string]bool{
		textWord: textWords, summaryWord: summaryWords, articleWord: articleWords, plainWord: plainWords, describingWord: describingWords, editorWord: editorWords,
	} {
		for word := range maps.Keys(words) {
			known[word] = knownWord{known[word].kind | kind, known[word].setting}
		}
	}
	return known
}()

// nameWords is what the words of one name come to.
type nameWords struct {
	some, all wordKind
	setting   setting
	hash      uint64
	// endsAsArticleText allows for a site's own prefix, as in "times__article-body". A name's last words say what it is.
	endsAsArticleText bool
}

func wordsOfName(name []byte) nameWords {
	var buffer [maxWord]byte
	var last wordKind
	w := nameWords{all: ^wordKind(0)}
	for word, rest := nextWord(name, &buffer); len(word) > 0; word, rest = nextWord(rest, &buffer) {
		known := knownWords[string(word)]
		w.some, w.all, w.hash = w.some|known.kind, w.all&known.kind, w.hash+maphash.Bytes(nameSeed, word)
		w.endsAsArticleText, last = last&articleWord != 0 && known.kind&textWord != 0, known.kind
		if w.some&editorWord != 0 && known.setting == comments {
			known.setting = doubted
		}
		w.setting |= known.setting
	}
	return w
}

func settingOfName(name []byte, words nameWords) setting {
	if words.setting == 0 {
		return 0
	}
	if stem, _, isCut := bytes.Cut(name, []byte("--")); isCut { // What follows, as in "section--ads", only describes.
		name, words = stem, wordsOfName(stem)
	}
	switch {
	case words.some&describingWord != 0:
		return 0
	case bytes.Contains(name, []byte("embed")):
		return words.setting &^ (clutter | advert) // A "social-embed" is quoted by the article.
	}
	return words.setting
}

// labelAfter returns the label of a box that has one more name.
func labelAfter(l label, name []byte, words nameWords) label {
	if stem := withoutHash(name); len(stem) < len(name) {
		name, words = stem, wordsOfName(stem)
	}
	switch isText := words.some&textWord != 0 && words.all&plainWord != 0; {
	case isText && words.some&articleWord != 0, words.endsAsArticleText && settingOfName(name, words) == 0, wholeNames[string(name)]:
		return articleText
	case words.some&summaryWord != 0:
		return summary
	case string(name) == "twitter-tweet":
		return max(l, quotation)
	case isText, len(name) <= len("article-main") && ownBoxes[string(bytes.ToLower(name))]:
		return max(l, someText)
	}
	return max(l, unknownName)
}
