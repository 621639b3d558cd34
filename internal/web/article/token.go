package article

import (
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html"
)

// A tokenizer cuts a page into the tokens that [html.Tokenizer] would, as a test holds it to.
// That one copies each byte several times, and reads a script one byte at a time.
type tokenizer struct {
	unread string
	rawIn  string // the name of an element that has just begun, if it holds only text

	attributes []html.Attribute // of all the start tags so far
	isTooWide  bool             // it stopped at a tag with over maxAttributes
}

const maxAttributes = 50_000

type token struct {
	kind       html.TokenType // html.ErrorToken at the end
	raw        string
	name       string // of a tag
	attributes []html.Attribute
	rawIn      string // the element, if this is all of its text
}

func (z *tokenizer) next() token {
	if element := z.rawIn; element != "" {
		z.rawIn = ""
		if size := endOfRawText(z.unread, element); size > 0 {
			return token{kind: html.TextToken, raw: z.take(size), rawIn: element}
		}
	}
	s := z.unread
	switch size := endOfText(s); {
	case s == "":
		return token{}
	case size > 0:
		return token{kind: html.TextToken, raw: z.take(size)}
	case isLetter(s[1]):
		return z.tag(html.StartTagToken)
	case s == "</":
		return token{kind: html.TextToken, raw: z.take(len(s))}
	case s[1] == '/' && isLetter(s[2]):
		return z.tag(html.EndTagToken)
	case strings.HasPrefix(s, "<!--"):
		return token{kind: html.CommentToken, raw: z.take(endOfComment(s))}
	case beginsWith(s, "<!doctype"):
		return token{kind: html.DoctypeToken, raw: z.take(findByte(s, 0, '>') + 1)}
	}
	return token{kind: html.CommentToken, raw: z.take(findByte(s, 0, '>') + 1)}
}

func (z *tokenizer) take(most int) (raw string) {
	size := min(most, len(z.unread))
	raw, z.unread = z.unread[:size], z.unread[size:]
	return raw
}

// tag drops one that the page ends in.
func (z *tokenizer) tag(kind html.TokenType) token {
	s, first := z.unread, len(z.attributes)
	start := len("<")
	if kind == html.EndTagToken {
		start = len("</")
	}
	i := skipTo(s, start, space|slash|closer|capital|unusual)
	name, lastValueEnd := s[start:i], 0
	lowerName := name // as HTML lowers it
	if i < len(s) && kindOfByte[s[i]]&(space|slash|closer) == 0 {
		i = skipTo(s, i, space|slash|closer)
		name, lowerName = tagName(s), keyOf(s[start:i])
	}
	var keys keySet
	for count := 0; ; count++ {
		i, z.isTooWide = skipSpaces(s, i), count > maxAttributes
		if i == len(s) || z.isTooWide {
			z.unread = ""
			return token{}
		}
		if s[i] == '>' {
			break
		}
		var key, value string
		key, value, i = attributeAt(s, i)
		key = keyOf(key)
		if kind == html.StartTagToken && key != "" && !keys.has(z.attributes[first:], key) {
			z.attributes, lastValueEnd = append(z.attributes, html.Attribute{Key: key, Val: valueOf(value)}), 0
			if value != "" {
				lastValueEnd = i
			}
		}
	}
	if kind == html.StartTagToken {
		z.rawIn = holderOfRawText(lowerName)
		if s[i-1] == '/' && lastValueEnd != i { // In <a href=/news/> the slash is the address's.
			kind = html.SelfClosingTagToken
		}
	}
	return token{kind: kind, raw: z.take(i + 1), name: name, attributes: slices.Clip(z.attributes[first:])}
}

// attributeAt reads one as it is written.
func attributeAt(s string, start int) (key, value string, end int) {
	i := start
	if s[i] == '=' {
		i++
	}
	i = skipTo(s, i, space|slash|closer|equals)
	key, i = s[start:i], skipSpaces(s, i)
	switch {
	case strings.HasPrefix(s[i:], "/"):
		return key, "", i + 1
	case !strings.HasPrefix(s[i:], "="):
		return key, "", i
	}
	i = skipSpaces(s, i+1)
	if i < len(s) && kindOfByte[s[i]] == quote {
		end = findByte(s, i+1, s[i])
		return key, s[i+1 : end], min(end+1, len(s))
	}
	end = skipTo(s, i, space|closer)
	return key, s[i:end], end
}

// A keySet spares a tag of very many attributes a search through them all for each.
type keySet map[string]bool

func (k *keySet) has(attributes []html.Attribute, key string) bool {
	const few = 32
	if len(attributes) <= few {
		return slices.ContainsFunc(attributes, func(a html.Attribute) bool { return a.Key == key })
	}
	if *k == nil {
		*k = keySet{}
	}
	for _, a := range attributes[len(*k):] {
		(*k)[a.Key] = true
	}
	return (*k)[key]
}

var (
	plainBreaks = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	plainBytes  = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\x00", "\ufffd")
)

// keyOf lowers only the capitals of ASCII, as HTML does.
func keyOf(written string) string {
	if skipTo(written, 0, capital|null) == len(written) {
		return written
	}
	key := []byte(plainBytes.Replace(written))
	lowerInPlace(key)
	return string(key)
}

func valueOf(written string) string {
	const short = 32 // bytes, beyond which three searches are quicker than one pass
	if len(written) <= short && skipTo(written, 0, ampersand|null|carriageReturn) == len(written) {
		return written
	}
	if strings.IndexByte(written, 0) >= 0 || strings.IndexByte(written, '\r') >= 0 {
		written = plainBytes.Replace(written)
	}
	if strings.IndexByte(written, '&') < 0 {
		return written
	}
	var value strings.Builder
	value.Grow(len(written))
	for written != "" {
		end := findByte(written, 1, '&')
		meaning, rest := cutReference(written[:end])
		value.WriteString(meaning)
		value.WriteString(rest)
		written = written[end:]
	}
	return value.String()
}

// cutReference reads the character reference that a piece of a value begins with. Unlike in
// text, only a whole name counts, so that "?a=1&copy=2" and "&notes" stay as they are.
func cutReference(piece string) (meaning, rest string) {
	if piece[0] != '&' || strings.HasPrefix(piece, "&#") {
		return html.UnescapeString(piece), ""
	}
	end, most := 1, 1 // characters that a name can stand for
	for end < len(piece) && isAlphanumeric(piece[end]) {
		end++
	}
	switch {
	case strings.HasPrefix(piece[end:], "="):
		return "", piece
	case strings.HasPrefix(piece[end:], ";"):
		end, most = end+1, 2
	}
	if meaning := html.UnescapeString(piece[:end]); utf8.RuneCountInString(meaning) <= most {
		return meaning, piece[end:]
	}
	return "", piece
}

// text returns what a token of text stands for.
func (t *token) text() string {
	switch t.rawIn {
	case "":
		if strings.Contains(t.raw, "\r") {
			return html.UnescapeString(plainBreaks.Replace(t.raw))
		}
		return html.UnescapeString(t.raw)
	case "textarea", "title":
		return html.UnescapeString(plainBytes.Replace(t.raw))
	}
	return plainBytes.Replace(t.raw)
}
