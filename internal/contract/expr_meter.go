package contract

import (
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/interpreter"
)

// An expression is metered at the only two places where it can do more work than its
// length suggests: each turn of a loop, and each text or list that a function is about
// to read. The charge comes before the work, and no function's result is more than a
// few times as large as what it read. So steps bound memory as well as time.
//
// The charges depend on the values alone, so every node stops at the same place.
const (
	maxSteps     = 40_000    // for an expression that every node runs
	maxDataSteps = 4_000_000 // for all that maps one data source, which only its readers run

	copiedPerStep  = 128 // bytes, where a function copies or compares them
	scannedPerStep = 4   // bytes, where it takes them apart
)

// meterName is how a running expression finds its meter. No author can write it.
const meterName = "@meter"

type meter struct{ left int }

func (m *meter) spend(steps int) {
	m.left -= steps
	if m.left < 0 {
		// An error value would not do, since || and && can discard one.
		panic(interpreter.EvalCancelledError{Cause: interpreter.CostLimitExceeded, Message: "operation cancelled"})
	}
}

// A charge is what one part of an expression costs each time that it runs.
type charge struct {
	steps        int
	bytesPerStep int  // if not 0, its value is charged too
	perItem      int  // beyond the one step for each item of a list
	texts        bool // its value is a list of texts
}

// forValue is one step for each item of a list, and more for text.
func (c charge) forValue(v ref.Val, m *meter) {
	switch v := v.(type) {
	case types.String:
		m.spend(len(v) / c.bytesPerStep)
	case traits.Lister:
		m.spend(length(v) * (1 + c.perItem))
		for i := 0; c.texts && i < length(v); i++ {
			c.forValue(v.Get(types.Int(i)), m)
		}
	}
}

// A meteredPart is a part of an expression that has a charge.
type meteredPart struct {
	part interpreter.InterpretableV2
	charge
}

func (p *meteredPart) ID() int64 { return p.part.ID() }

func (p *meteredPart) Eval(vars interpreter.Activation) ref.Val {
	return interpreter.EvalActivation(vars, p.Exec)
}

func (p *meteredPart) Exec(frame *interpreter.ExecutionFrame) ref.Val {
	found, _ := frame.ResolveName(meterName)
	m := found.(*meter)
	m.spend(p.steps)
	v := p.part.Exec(frame)
	if p.bytesPerStep > 0 {
		p.forValue(v, m)
	}
	return v
}

// metering returns a decorator that attaches each charge to its part, and takes it
// out of charges. If any is left afterward, the program must not be run.
func metering(charges map[int64]charge) interpreter.InterpretableDecoratorV2 {
	return func(part interpreter.InterpretableV2) (interpreter.InterpretableV2, error) {
		c, ok := charges[part.ID()]
		if !ok {
			return part, nil
		}
		delete(charges, part.ID())
		return &meteredPart{part, c}, nil
	}
}
