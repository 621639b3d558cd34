package pdf

import (
	"regexp"

	"github.com/tallyhall/tallyhall/internal/web/article"
)

// Symbol has its signs among the characters for private use, where any other font may have anything.
const (
	noSign    = '\ue000'
	maybeSign = '\ue001' // Its font may be Symbol under another name.

	inDoubt = '\ue002' // marks a line that could not be read for sure
)

var (
	symbolFont  = regexp.MustCompile(`(?i)^(\w{6}\+)?(symbol(mt|ps)?|standardsym\w*)\b`)
	pictureFont = regexp.MustCompile(`(?i)dings|dingbats|awesome|icon`)

	// unsureFigure finds one that follows what may be its sign, and a line in doubt.
	unsureFigure = regexp.MustCompile(`(` + string(noSign) + `|` + string(maybeSign) + ` ?)\p{Sc}?[.,]?\d|` + string(inDoubt))
)

// inFont leaves a character for private use as it is only if it is surely Symbol's, or a bullet.
func inFont(r rune, font string) rune {
	switch sign := article.Shown(r); {
	case sign == r || pictureFont.MatchString(font):
		return noSign
	case sign == '•' || symbolFont.MatchString(font):
		return r
	}
	return maybeSign
}
