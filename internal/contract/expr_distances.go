package contract

import (
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"github.com/tallyhall/tallyhall/internal/rules/globe"
)

// trackFields has the numbers that each function of a track needs in its rows.
var trackFields = map[string][]string{"track_km": {"lat", "lon"}, "track_wind": {"lat", "lon", "wind"}}

const (
	fixSteps = 9 // to place one fix, and measure to it and its segment

	// longestSegment is the time between a storm's regular fixes. Where rows have been left out, no way between the others is made up.
	longestSegment = 6 * time.Hour
)

var errNoPlace = types.NewErr("no such place")

func distanceFunctions() []cel.EnvOption {
	number, rows := cel.DoubleType, cel.ListType(cel.TypeParamType("Row"))
	function := func(name string, run func(...ref.Val) ref.Val, args ...*cel.Type) cel.EnvOption {
		return cel.Function(name, cel.Overload(name, args, number, cel.FunctionBinding(run)))
	}
	return []cel.EnvOption{
		function("distance_km", distanceKM, number, number, number, number),
		function("track_km", measureTrack, rows, number, number),
		function("track_wind", measureTrack, rows, number, number, number),
	}
}

func distanceKM(args ...ref.Val) ref.Val {
	from, isFrom := globe.At(asFloat(args[0]), asFloat(args[1]))
	to, isTo := globe.At(asFloat(args[2]), asFloat(args[3]))
	if !isFrom || !isTo {
		return errNoPlace
	}
	return types.Double(from.DistanceTo(to))
}

// measureTrack is track_km(rows, lat, lon), and track_wind(rows, lat, lon, km).
func measureTrack(args ...ref.Val) ref.Val {
	track, isTrack := trackOf(args[0].(traits.Lister))
	place, isPlace := globe.At(asFloat(args[1]), asFloat(args[2]))
	switch {
	case !isTrack || !isPlace:
		return errNoPlace
	case len(args) == 3:
		return types.Double(place.DistanceToTrack(track))
	}
	return types.Double(place.WindWithin(track, asFloat(args[3])))
}

func trackOf(rows traits.Lister) (track []globe.Fix, ok bool) {
	track = make([]globe.Fix, length(rows))
	var before float64
	for i, item := range items(rows) {
		row, fix := item.(*object), &track[i]
		fix.Point, ok = globe.At(row.figure("lat"), row.figure("lon"))
		if !ok {
			return nil, false
		}
		now := row.figure("time")
		fix.Wind, fix.Joined, before = row.figure("wind"), i > 0 && before <= now && now-before <= longestSegment.Seconds(), now
	}
	return track, true
}

// figure returns a field that is a number or a time, or 0 if there is no such field.
func (o *object) figure(name string) float64 {
	if i := o.shape.index(name); i >= 0 {
		return asFloat(o.get(i))
	}
	return 0
}

// vetTracks refuses a track whose rows lack a field, which the type checker cannot tell.
func (o objectTypes) vetTracks(tree *ast.AST) *Error {
	for _, e := range subexpressions(tree) {
		for _, name := range trackFields[e.AsCall().FunctionName()] {
			row := o.byName[tree.GetType(e.AsCall().Args()[0].ID()).Parameters()[0].TypeName()]
			if row == nil || row.index(name) < 0 || !row.fields[row.index(name)].numeric() {
				return refuse(tree, e, "has a track whose rows lack the number "+name, "give it a list of objects with lat, lon and, for track_wind, wind")
			}
			if i := row.index("time"); i >= 0 && row.fields[i].kind != timeKind {
				return refuse(tree, e, "has a track whose time is a "+string(row.fields[i].kind), "make it a time, or rename it")
			}
		}
	}
	return nil
}
