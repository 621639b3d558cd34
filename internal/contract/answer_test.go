package contract

import "testing"

func TestSayingNothingIsNotTheDefaultAnswer(t *testing.T) {
	template := must(Parse(edited(`answer: {n: {type: int, default: 0}, aside: {type: text, default: ""}}`)))
	for doc, isAnswer := range map[string]bool{
		``: false, `null`: false, `{"error":"overloaded"}`: false,
		`{}`: true, `{"N":0}`: true, `{"n":null,"error":""}`: true,
	} {
		answer, err := template.ParseAnswer([]byte(doc))
		if (err == nil) != isAnswer {
			t.Errorf("%q: %v", doc, err)
		} else if isAnswer {
			must(template.ParseAnswer(answer.JSON()))
		}
	}
}
