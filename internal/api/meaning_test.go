package api_test

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestABodyWithTwoMeaningsGetsAClearError(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		const ask = "POST /v1/contracts/kessa/questions"
		n.expect(0, ask, `{"args":{"@edition":2,"@edition":1}}`, 422, "given twice")
		n.expect(0, ask, `{"args":{},"metadata":{"payee":"ada"},"metadata":{"payee":"eve"}}`, 422, "given twice")
		n.expect(0, ask, `{"args":{},"metadata":{"n":1e308}}`, 422, "out of range")
		n.expect(0, "POST /v1/contracts/kessa/amendments", `{"public":false,"Public":true}`, 422, "wrong case")
		const rows = `{"questions":[{"contract":"kessa","key":"a","Key":"b"},{"contract":"kessa","key":"c","args":{"a":1,"a":2}},{"contract":"kessa","key":"d","args":{}}]}`
		for _, told := range []string{"wrong case", "given twice", `"row":3,"question"`} {
			n.expect(0, "POST /v1/questions", rows, 200, told)
		}
	})
}
