package contract

import (
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"cel.dev/cel-go/common/types/ref"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

const amount = `([-+]?(?:[1-9]\d{0,2}(?:,\d{3})+|\d+)(?:\.\d+)?|[a-z]+\b)`

const multipliers = `(k|bn|thousand|million|billion|trillion)\b`

var multiplier = dfa.MustCompile(multipliers)

// quantity matches one number, with a hedge before it, and a multiplier and a unit after
// it. It must not match "2h 30m" or "1,5": a model can be asked again, but a misread
// number becomes a vote.
var quantity = regexp.MustCompile(`^(?:(?:about|approx\.?|approximately|around|roughly|some) )?[~≈]? ?(?:us)?[$€£¥]? ?` + amount +
	` ?(?:` + multipliers + ` ?)?(?:(?:°|degrees?) ?)?([a-z%]*)\.?$`)

// These match bounds. What they capture is then read as a quantity.
var (
	lowerBound = dfa.MustCompile(`^(?:(more than|greater than|longer than|over|above|>)|at least|no less than|>=|≥) ?([^=].*)$`)
	upperBound = dfa.MustCompile(`^(?:(less than|fewer than|under|below|nearly|almost|<)|at most|no more than|up to|<=|≤) ?([^=].*)$`)
	orMore     = dfa.MustCompile(`^(.*\d)(?:\+| or more)(.*)$|^(.*) or more$`)
	orLess     = dfa.MustCompile(`^(.*) or (?:less|fewer)\b(.*)$`)
	bothBounds = dfa.MustCompile(`^(?:between |from )?[$€£]?` + amount + `(?: ?[-–] ?| to | and )[$€£]?` + amount + `(.*)$`)
)

// looseQuantity reads a number, or bounds on one. It returns nil if in doubt.
func (s *shape) looseQuantity(text string) ref.Val {
	text = strings.ToLower(strings.TrimSpace(text))
	if _, zeros := splitUnit(s.unit); zeros > 0 && isMoney(s.unit) {
		text = shortMillion.ReplaceAllString(text, "$1 million")
	}
	if n, ok := s.justUnder(text); ok && fitsCurrency(text, s.unit) {
		return s.fromInterval(n)
	}
	n, ok := anyNumber, false
	lower, upper := lowerBound.FindStringSubmatch(text), upperBound.FindStringSubmatch(text)
	more, both := orMore.FindStringSubmatch(text), bothBounds.FindStringSubmatch(text)
	switch less := orLess.FindStringSubmatch(text); {
	case less != nil:
		n.high, ok = looseNumber(less[1]+less[2], s.unit)
	case lower != nil:
		n.over = lower[1] != ""
		n.low, ok = looseNumber(lower[2], s.unit)
	case upper != nil:
		n.under = upper[1] != ""
		n.high, ok = looseNumber(upper[2], s.unit)
	case more != nil:
		n.low, ok = looseNumber(more[1]+more[2]+more[3], s.unit)
	case both != nil: // The unit after the second number is the first one's too.
		low, isLow := looseNumber(both[1]+both[3], s.unit)
		high, isHigh := looseNumber(both[2]+both[3], s.unit)
		n.low, n.high, ok = low, high, isLow && isHigh
	default:
		n.low, ok = looseNumber(text, s.unit)
		n.high = n.low
	}
	if !ok || !fitsCurrency(text, s.unit) {
		return nil
	}
	return s.fromInterval(n)
}

// currencies has what a unit may call the money that a sign stands for.
var currencies = map[string][]string{
	"$": {"dollar", "usd", "cad", "aud", "nzd", "peso"}, "€": {"eur"}, "£": {"pound", "gbp", "sterling"}, "¥": {"yen", "jpy", "yuan", "cny"},
	"₹": {"rupee", "inr"}, "₩": {"won", "krw"}, "₽": {"rouble", "ruble"}, "¢": {"cents"},
}

var (
	shortMillion = dfa.MustCompile(`(\d) ?mn?\b`)
	otherDollars = regexp.MustCompile(`\b(austral|canad|zealand|hong|singapore|aud|cad|nzd|hkd|sgd|peso)|\b(a|au|c|ca|nz|hk|s|r)\$`)
	usDollars    = regexp.MustCompile(`^(us dollars?|usd|us\$),? \(?(not|per) `)
	moneyWords   = dfa.MustCompile(`[$€£¥]|\b(dollars?|pesos?|euros?|sterling|yen|yuan|francs?|rupees?|usd|cad|aud|nzd|eur|gbp|jpy|cny|chf|inr)\b`)
	// signsApart makes words of "$bn" and "$'000".
	signsApart = strings.NewReplacer("°", " ", "(", " ", ")", " ", ",", " ", "'", " ", "$", " $ ", "€", " € ", "£", " £ ", "¥", " ¥ ")
)

// zerosOfMoney has the multipliers that only a sum of money leaves in no doubt.
var zerosOfMoney = map[string]int{"000": 3, "m": 6, "mm": 6, "mn": 6, "mln": 6, "mil": 6, "mio": 6, "b": 9, "bln": 9, "tn": 12, "trn": 12}

func isMoney(unit string) bool { return moneyWords.MatchString(unit) }

// mayMultiply reports whether a unit has a word that may be a multiplier, as in "m tonnes".
func mayMultiply(unit string) bool {
	words := strings.Fields(signsApart.Replace(unit))
	return len(words) > 1 && slices.ContainsFunc(words, func(word string) bool { return zerosOfMoney[plainUnit(word)] > 0 })
}

// fitsCurrency reports whether a text's signs of money, if it has any, are those of a unit.
func fitsCurrency(text, unit string) bool {
	if strings.Contains(text, "us$") && otherDollars.MatchString(unit) && !usDollars.MatchString(unit) {
		return false
	}
	wanted, zeros := splitUnit(unit)
	for _, sign := range text {
		if !unicode.Is(unicode.Sc, sign) {
			continue
		}
		names := append([]string{string(sign)}, currencies[string(sign)]...)
		if wanted != "" && !slices.ContainsFunc(names, func(name string) bool { return strings.Contains(unit, name) }) {
			return false
		}
		if zeros > 0 && !multiplier.MatchString(text) {
			return false // Of billions, "$27,200" may be a sum in full or a cell of a table.
		}
	}
	return true
}

// secondsIn has the units of time, which are converted to a field's own unit.
var secondsIn = map[string]float64{
	"s": 1, "sec": 1, "second": 1, "min": 60, "minute": 60,
	"h": 3600, "hr": 3600, "hour": 3600, "d": 86400, "day": 86400, "week": 604800,
}

// zerosIn has the multipliers. They are applied to the digits, so that 27.2 billion is exact.
var zerosIn = map[string]int{"k": 3, "thousand": 3, "million": 6, "bn": 9, "billion": 9, "trillion": 12}

// plainUnits are all that a field with no unit overlooks after a number. Any other word may be a multiplier or a bound, in some language.
var plainUnits = []string{"percent", "dollar", "euro", "pound", "celsius", "fahrenheit"}

var numberWords = strings.Fields("zero one two three four five six seven eight nine ten eleven twelve")

var sameUnits = map[string]string{"f": "fahrenheit", "c": "celsius", "%": "percent", "usd": "dollar", "eur": "euro", "gbp": "pound", "$": "dollar", "€": "euro", "£": "pound"}

// looseNumber reads text such as "53 hours" or "about $1.4 million" as a number of unit.
func looseNumber(text, unit string) (float64, bool) {
	match := quantity.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
	if match == nil {
		return 0, false
	}
	digits := strings.ReplaceAll(match[1], ",", "")
	if n := slices.Index(numberWords, digits); n >= 0 {
		digits = strconv.Itoa(n)
	}
	wanted, wantedZeros := splitUnit(unit)
	zeros := 0
	mayBeKelvin := match[2] == "k" && (wanted == "kelvin" || wanted == "celsius" || wanted == "fahrenheit" || isDegrees(unit))
	if mayBeKelvin || match[2] != "" && wantedZeros == 0 && mayMultiply(unit) {
		return 0, false
	} else if match[2] != "" {
		zeros = zerosIn[match[2]] - wantedZeros
	} else if wantedZeros > 0 && match[3] != "" {
		return 0, false // Of millions of tonnes, "27,200 tonnes" is not 27,200.
	}
	digits += "e" + strconv.Itoa(zeros)
	f, err := strconv.ParseFloat(digits, 64)
	isBare := match[2] == ""
	if isDoubted := isBare && isInFull(f, unit); err != nil || isDoubted {
		return 0, false
	}
	given := plainUnit(match[3])
	from, to := secondsIn[given], secondsIn[wanted]
	if to > 0 && given != "" || from > 0 && wanted != "" {
		name, converts := timeMeasured(unit)
		if wanted, to = name, secondsIn[name]; to == 0 || from != to && from > 0 && !converts {
			return 0, false
		}
	}
	switch {
	case given == "" || given == wanted || from == to && to > 0 || given == "m" && to == 60:
		return f, true
	case from > 0 && to > 0:
		return converted(digits, from, to)
	}
	return f, wanted == "" && slices.Contains(plainUnits, given)
}

// converted works on the digits, so that 4.1 hours are just 246 minutes.
func converted(digits string, from, to float64) (float64, bool) {
	const mostDigits = 40 // Any site can give more, and the work grows with their square.
	if len(digits) > mostDigits {
		return 0, false
	}
	exact, ok := new(big.Rat).SetString(digits)
	if !ok {
		return 0, false
	}
	f, _ := exact.Mul(exact, big.NewRat(int64(from), int64(to))).Float64()
	return f, true
}

var (
	// noSeconds finds what only looks like that unit.
	noSeconds = dfa.MustCompile(`['’]s\b|\bthe second\b`)
	// wordOrStop splits a unit into its words and the marks that end a clause.
	wordOrStop = regexp.MustCompile(`[\pL\d]+|[,;:(/]`)
	// leavesInDoubt finds a time that may be ruled out, or be a part or multiple of itself.
	leavesInDoubt = dfa.MustCompile(`\b(not|never|nor|rather|instead|half|quarter|\d+)\b`)
)

var (
	// otherTimes has the units of time to which nothing is converted.
	otherTimes   = []string{"millisecond", "ms", "night", "fortnight", "month", "year"}
	beforePeriod = []string{"per", "/", "a", "an", "each", "every"}
	stops        = []string{",", ";", ":", "("}
)

// timeMeasured returns the one unit of time in which a unit counts: hours, for "hours per day". There
// is none in "mm per hour", and none is chosen from two. Other times convert to it unless a word
// qualifies it: 48 hours are not two "working days", or "days worked".
func timeMeasured(unit string) (measured string, converts bool) {
	if leavesInDoubt.MatchString(unit) {
		return "", false
	}
	unit = strings.TrimPrefix(noSeconds.ReplaceAllString(unit, ""), "number of ")
	words := slices.Concat([]string{","}, wordOrStop.FindAllString(unit, -1), []string{","})
	for i, word := range words {
		name := plainUnit(word)
		if secondsIn[name] == 0 && !slices.Contains(otherTimes, name) || slices.Contains(beforePeriod, words[i-1]) {
			continue
		}
		if measured != "" && secondsIn[measured] != secondsIn[name] {
			return "", false
		}
		isBare := (words[i-1] == "in" || slices.Contains(stops, words[i-1])) && (slices.Contains(stops, words[i+1]) || slices.Contains(beforePeriod, words[i+1]))
		measured, converts = name, isBare && (converts || measured == "")
	}
	return measured, converts
}

// isInFull reports whether a bare number may be a sum in full, though its unit is millions or more. With its multiplier, it is in no doubt.
func isInFull(f float64, unit string) bool {
	const million = 1e6
	if math.Abs(f) < million {
		return false
	}
	_, zeros := splitUnit(unit)
	return zeros >= zerosIn["million"]
}

// splitUnit reads a field's unit, such as "hours", "°F" or "billions of dollars".
func splitUnit(unit string) (name string, zeros int) {
	ofMoney := isMoney(unit)
	for word := range strings.FieldsSeq(signsApart.Replace(unit)) {
		ofMoney = ofMoney && word != "per" && !strings.Contains(word, "/") // Dollars per m are not millions.
		switch word = plainUnit(word); {
		case zerosIn[word] > 0:
			zeros = zerosIn[word]
		case ofMoney && zerosOfMoney[word] > 0:
			zeros = zerosOfMoney[word]
		case word != "of" && word != "degree":
			name = word
		}
	}
	return name, zeros
}

func plainUnit(unit string) string {
	if same, ok := sameUnits[unit]; ok {
		return same
	}
	if len(unit) > 2 && !strings.HasSuffix(unit, "us") {
		return strings.TrimSuffix(unit, "s")
	}
	return unit
}
