package source

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/htmlindex"

	"github.com/tallyhall/tallyhall/internal/web/notation"
	"github.com/tallyhall/tallyhall/internal/web/selector"
)

// A Key is one thing that a template may declare of a group of sources. None is required.
type Key struct {
	Name  string // a dot leads into a mapping
	About string
	For   Use
	Set   func(r *Request, text string) error // whose error says what to write instead
}

// A Use is the kinds of source to which a key applies.
type Use uint8

const (
	ForPages Use = 1 << iota // and the articles of an index
	ForJSON
	ForCSV
	ForXML
	forData = ForJSON | ForCSV | ForXML
)

// Keys are shared by templates and by the command that shows how a page is read.
var Keys = []Key{
	{"own", "a CSS selector for the publisher's own text, or article", ForPages, func(r *Request, text string) error {
		r.Own = text
		return nil
	}},
	{"ignore", "a CSS selector for posts, adverts and widgets", ForPages, func(r *Request, text string) error {
		r.Ignore = text
		return nil
	}},
	{"date", "where a page's date is: markup, feed or a CSS selector", ForPages, func(r *Request, text string) error {
		r.Date = text
		return nil
	}},
	{"encoding", "the character encoding, such as windows-1252", ForPages | forData, setEncoding},
	{"sha256", "the SHA-256 of the file, in hex", ForPages | forData, setDigest},
	{"decimal", `the decimal mark of numbers that are written as text: "." or ","`, forData, setDecimal},
	{"dates", "the order of day, month and year, such as D.M.Y", forData, func(r *Request, text string) (err error) {
		r.Select.Dates, err = notation.ParseOrder(text)
		return err
	}},
	{"optional", "a member that may be absent, or may stand where one is", forData, func(r *Request, text string) error {
		r.Select.Optional += selector.Optional(text + "\n")
		return nil
	}},
	{"skip", "how many lines are above the header of CSV", ForCSV, func(r *Request, text string) (err error) {
		r.Select.Skip, err = count(text, 0)
		return err
	}},
	{"separator", "what parts the cells of CSV: one character, or tab", ForCSV, setSeparator},
	{"whole", "file, if a record is whole though it links to a next", forData, func(r *Request, text string) error {
		if text != "file" {
			return errors.New("write file, {total: PATH}, {next: PATH} or {under: ROWS}")
		}
		r.Select.Whole.File = true
		return nil
	}},
	{"whole.total", "the path of the number of all rows", ForJSON | ForXML, func(r *Request, text string) error {
		r.Select.Whole.Total = text
		return nil
	}},
	{"whole.next", "the path of a value that is empty on the last page", ForJSON | ForXML, func(r *Request, text string) error {
		r.Select.Whole.Next = text
		return nil
	}},
	{"whole.under", "how many rows fill a page", forData, func(r *Request, text string) (err error) {
		r.Select.Whole.Under, err = count(text, 1)
		return err
	}},
}

func setEncoding(r *Request, label string) error {
	if _, err := htmlindex.Get(label); err != nil {
		return errors.New("name an encoding that browsers know, such as utf-8, windows-1252 or shift_jis")
	}
	r.Encoding = label
	return nil
}

func setDigest(r *Request, text string) error {
	const fewestBytes = 20 // as many as a slug can hold
	if digest, err := hex.DecodeString(text); err != nil || len(digest) < fewestBytes || len(digest) > sha256.Size {
		return errors.New("give the 64 hex digits that sha256sum prints, or the first 40")
	}
	r.SHA256 = strings.ToLower(text)
	return nil
}

// Takes reports whether some bytes are the file that a request is for.
func (r Request) Takes(body []byte) bool {
	if r.SHA256 == "" {
		return true
	}
	digest := sha256.Sum256(body)
	return strings.HasPrefix(hex.EncodeToString(digest[:]), r.SHA256)
}

func setDecimal(r *Request, text string) error {
	r.Select.Decimal = notation.Decimal(text)
	if r.Select.Decimal != notation.Point && r.Select.Decimal != notation.Comma {
		return errors.New(`write "." or ","`)
	}
	return nil
}

func setSeparator(r *Request, text string) error {
	if text == "tab" {
		text = "\t"
	}
	if len(text) != 1 || !strings.Contains(",;|\t:^~ ", text) {
		return errors.New(`write tab, or one of "," ";" "|" ":" "^" "~" and " "`)
	}
	r.Select.Separator = text[0]
	return nil
}

func count(text string, least int) (int, error) {
	n, err := strconv.Atoi(text)
	if err != nil || n < least {
		return 0, errors.New("give a whole number of at least " + strconv.Itoa(least))
	}
	return n, nil
}
