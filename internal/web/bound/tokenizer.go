package bound

import (
	"io"

	"golang.org/x/net/html"
)

// A Tokenizer fails on a tag that may have too many attributes. The library keeps
// 32 bytes for each, and can limit only a token's length, which honest scripts
// and inline images need.
type Tokenizer struct {
	*html.Tokenizer
	page        []byte
	token, read int // where the present token starts, and how much the library has been given
	separators  int // in that token, if it is a tag
}

// NewTokenizer returns a tokenizer for a page.
func NewTokenizer(page []byte) *Tokenizer {
	t := &Tokenizer{page: page}
	t.Tokenizer = html.NewTokenizer((*feeder)(t))
	return t
}

// Next scans the next token.
func (t *Tokenizer) Next() html.TokenType {
	t.token, t.separators = t.token+len(t.Raw()), 0
	return t.Tokenizer.Next()
}

// A feeder gives the library a little at a time, so that it can be stopped within a token.
type feeder Tokenizer

func (f *feeder) Read(buffer []byte) (int, error) {
	const portion, maxSeparators = 16 << 10, 100_000
	if f.read == len(f.page) {
		return 0, io.EOF
	}
	n := copy(buffer[:min(len(buffer), portion)], f.page[f.read:])
	f.read += n
	if f.page[f.token] == '<' && f.read-f.token > 2*portion {
		for _, separator := range []byte(" \t\n\r\f/\"'") {
			f.separators += count(buffer[:n], separator)
		}
	}
	if err := atMost(maxSeparators, f.separators, "words in a tag"); err != nil {
		return 0, err
	}
	return n, nil
}
