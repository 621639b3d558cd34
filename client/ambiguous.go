package client

import (
	"bytes"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// Up to rules 5, a one-off question could repeat a member, or have one in another case. The validators may then have read
// other sources than its args seem to name. Its result has its place in every stream, so a reader must get past it.

// AmbiguousArg is the only member of such a question's args, once its proof has been checked. It holds their text.
const AmbiguousArg = "@ambiguous"

// ErrAmbiguous is for whoever was asked to vouch for such a question.
var ErrAmbiguous = fmt.Errorf("%w: the one-off question repeats a member, or has one in another case, so it may not be what the validators were asked", ErrBadProof)

// IsAmbiguous reports whether a question's args have been replaced with an [AmbiguousArg].
func (q *Question) IsAmbiguous() bool {
	return q.IsOneOff() && bytes.HasPrefix(q.Args, []byte(`{"`+AmbiguousArg+`":`))
}

func isAmbiguous(contract string, args []byte) bool {
	return record.IsOneOff(contract) && strictjson.CheckNames(args, OneOff{}) != nil
}

// withholdAmbiguous replaces the args of a sealed question that has two meanings, and q's too if they are the same.
func (q *Question) withholdAmbiguous(sealed *Question) {
	if !isAmbiguous(sealed.Contract, sealed.Args) {
		return
	}
	withheld := record.PlainJSON(map[string]string{AmbiguousArg: string(sealed.Args)})
	if sameJSON(q.Args, sealed.Args) || sameJSON(q.Args, withheld) {
		q.Args = withheld
	}
	sealed.Args = withheld
}
