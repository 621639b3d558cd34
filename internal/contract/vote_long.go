package contract

import (
	"bytes"
	"compress/flate"
	"io"
)

// Sites that agree on a long answer may differ in one number, and their statements then share nearly all of their bytes.
// So a vote that would not fit the log is deflated. Its first byte is then this, which is no count of sites.
const deflatedMark = 0

// maxInflated bounds the work that a liar's vote can cause.
const maxInflated = 8 * MaxAnswer

// deflated returns nil if the vote still does not fit.
func deflated(packed []byte) []byte {
	short := bytes.NewBuffer([]byte{deflatedMark})
	w, _ := flate.NewWriter(short, flate.DefaultCompression) // The level is valid, and a buffer takes any write.
	_, _ = w.Write(packed)
	if w.Close() != nil || short.Len() > MaxAnswer {
		return nil
	}
	return short.Bytes()
}

// inflated returns a packed vote in its plain form, or nil if it has none.
func inflated(vote []byte) []byte {
	if len(vote) == 0 || len(vote) > MaxAnswer {
		return nil
	}
	if vote[0] != deflatedMark {
		return vote
	}
	short := bytes.NewReader(vote[1:])
	packed, err := io.ReadAll(io.LimitReader(flate.NewReader(short), maxInflated+1))
	if err != nil || short.Len() > 0 || len(packed) <= MaxAnswer || len(packed) > maxInflated {
		return nil
	}
	return packed
}
