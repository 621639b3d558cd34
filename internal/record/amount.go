package record

import (
	"math"
	"math/big"
	"math/bits"
)

// An Amount is a signed number of 128 bits, which no sum of awards overflows.
type Amount struct {
	_         struct{} `cbor:",toarray"`
	High, Low uint64
}

// AmountOf widens one award or payment.
func AmountOf(n int64) Amount {
	if n < 0 {
		return Amount{High: math.MaxUint64, Low: uint64(n)}
	}
	return Amount{Low: uint64(n)}
}

// Plus returns the sum.
func (a Amount) Plus(b Amount) Amount {
	low, carry := bits.Add64(a.Low, b.Low, 0)
	return Amount{High: a.High + b.High + carry, Low: low}
}

// Int returns its value.
func (a Amount) Int() *big.Int {
	n := big.NewInt(int64(a.High))
	return n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(a.Low))
}
