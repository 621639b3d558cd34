package contract

import (
	"math"
	"net/url"
	"strings"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// calendarFunctions read or write dates. CEL's own getHours and the like are left
// out, because they take their zones from the machine.
var calendarFunctions = []string{"at", "date", "clock", "weekday", "add_days", "timestamp"}

// ownFunctions declares what templates have beyond CEL's libraries.
func ownFunctions() []cel.EnvOption {
	text, moment := cel.StringType, cel.TimestampType
	return []cel.EnvOption{
		cel.Function("at", cel.Overload("at", []*cel.Type{text, text, text}, moment, cel.FunctionBinding(at))),
		cel.Function("add_days", cel.Overload("add_days", []*cel.Type{text, cel.IntType}, text, cel.BinaryBinding(addDays))),
		cel.Function("escape", cel.Overload("escape", []*cel.Type{text}, text, cel.UnaryBinding(escape))),
		cel.Function("sum",
			cel.Overload("sum_int", []*cel.Type{cel.ListType(cel.IntType)}, cel.IntType, cel.UnaryBinding(sumFrom(types.Int(0)))),
			cel.Overload("sum_double", []*cel.Type{cel.ListType(cel.DoubleType)}, cel.DoubleType, cel.UnaryBinding(sumFrom(types.Double(0))))),
		inZone("date", time.DateOnly), inZone("clock", "15:04"), inZone("weekday", "Monday"),
		unitOfTime("minutes", time.Minute), unitOfTime("hours", time.Hour), unitOfTime("days", day),
	}
}

var (
	errNoZone     = types.NewErr("no such zone")
	errNoTime     = types.NewErr("no such time")
	errTooFarAway = types.NewErr("integer overflow")
)

// at(date, clock, zone) is the moment at which clocks in a zone show that time on that date.
func at(args ...ref.Val) ref.Val {
	date, clock := string(args[0].(types.String)), string(args[1].(types.String))
	zone := findZone(string(args[2].(types.String)))
	if zone == nil {
		return errNoZone
	}
	if strings.Count(clock, ":") == 1 {
		clock += ":00"
	}
	t, err := time.ParseInLocation(time.DateTime, date+" "+clock, zone)
	if err != nil || !inCalendar(t) {
		return errNoTime
	}
	return timestamp(t)
}

func addDays(date, days ref.Val) ref.Val {
	const daysInCalendar = 10_000 * 366
	t, err := time.Parse(time.DateOnly, string(date.(types.String)))
	n := days.(types.Int)
	if err != nil || n < -daysInCalendar || n > daysInCalendar || !inCalendar(t.AddDate(0, 0, int(n))) {
		return errNoTime
	}
	return types.String(t.AddDate(0, 0, int(n)).Format(time.DateOnly))
}

// inZone declares name(time, zone), which writes part of a time as people in the zone would.
func inZone(name, layout string) cel.EnvOption {
	write := func(t, zoneName ref.Val) ref.Val {
		zone := findZone(string(zoneName.(types.String)))
		if zone == nil {
			return errNoZone
		}
		return types.String(t.(types.Timestamp).In(zone).Format(layout))
	}
	return cel.Function(name, cel.Overload(name+"_in_zone", []*cel.Type{cel.TimestampType, cel.StringType}, cel.StringType, cel.BinaryBinding(write)))
}

// unitOfTime declares name(number), which makes a duration, and name(duration), which measures one.
func unitOfTime(name string, unit time.Duration) cel.EnvOption {
	times := func(n ref.Val) ref.Val {
		d := asFloat(n) * float64(unit)
		if math.IsNaN(d) || math.Abs(d) > float64(maxDuration) {
			return errTooFarAway
		}
		return types.Duration{Duration: time.Duration(math.Round(d))}
	}
	measure := func(d ref.Val) ref.Val { return types.Double(float64(d.(types.Duration).Duration) / float64(unit)) }
	return cel.Function(name,
		cel.Overload(name+"_int", []*cel.Type{cel.IntType}, cel.DurationType, cel.UnaryBinding(times)),
		cel.Overload(name+"_double", []*cel.Type{cel.DoubleType}, cel.DurationType, cel.UnaryBinding(times)),
		cel.Overload(name+"_duration", []*cel.Type{cel.DurationType}, cel.DoubleType, cel.UnaryBinding(measure)))
}

// escape makes text safe in either the path or the query of an address.
func escape(text ref.Val) ref.Val {
	return types.String(strings.ReplaceAll(url.QueryEscape(string(text.(types.String))), "+", "%20"))
}

func sumFrom(zero ref.Val) func(ref.Val) ref.Val {
	return func(list ref.Val) ref.Val {
		sum := zero
		for _, item := range items(list.(traits.Lister)) {
			sum = sum.(traits.Adder).Add(item)
			if types.IsError(sum) {
				break
			}
		}
		return sum
	}
}
