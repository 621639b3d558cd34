package contract

import (
	"slices"
	"strings"
)

// Data is read more strictly than a model's reply. A letter after its numbers is often a flag, and nobody can be asked what it meant.

var compassSigns = map[string]string{"N": "", "E": "", "S": "-", "W": "-", "°N": "", "°E": "", "°S": "-", "°W": "-"}

func isCompassPoint(letters string) bool {
	_, is := compassSigns[letters]
	return is
}

// isAngle reports whether a unit may be that of a place, counted to the north or the east.
func isAngle(unit string) bool {
	name, zeros := splitUnit(unit)
	return zeros == 0 && isDegrees(unit) && slices.Contains([]string{"", "deg", "decimal", "latitude", "longitude", "north", "east"}, name)
}

func isDegrees(unit string) bool {
	return strings.Contains(unit, "deg") || strings.Contains(unit, "°")
}

// isNameOf reports whether the letters after a number only repeat its unit.
func isNameOf(letters, unit string) bool {
	return strings.EqualFold(letters, unit) && (len(letters) > 1 || letters == unit) || letters == "K" && (unit == "k" || plainUnit(unit) == "kelvin")
}

// isConvertible reports whether letters leave no doubt beside a unit: each word is that unit, a multiplier in full, or another unit of time.
func isConvertible(letters, unit string) bool {
	wanted, _ := splitUnit(unit)
	for word := range strings.FieldsSeq(signsApart.Replace(letters)) {
		name := plainUnit(strings.ToLower(word))
		isFlag := len(name) == 1 && word != name
		if isFlag || name == "k" || name != wanted && name != "degree" && zerosIn[name] == 0 && secondsIn[name] == 0 {
			return false
		}
	}
	return true
}
