package hall_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// carriesInstead gives the hall a template that can no longer be published, as an upgrade would. It reports whether the request was for one.
func (s *stage) carriesInstead(r record.Request) bool {
	if r.Kind != record.Publish {
		return false
	}
	parsed, err := contract.Parse(r.Body)
	if err != nil || parsed.CheckPayable() == nil {
		return false
	}
	if s.hall.Books().Template(parsed.Ref()) == nil {
		removal{s}.carry(&stream.Template{Name: parsed.Ref(), Owner: r.App, Source: r.Body})
	}
	return true
}

var (
	paysTwoClaims = []string{"settle: {", "settle: {pay: 'state.claims < 2 ? award : 0', "}
	hasDeductible = []string{
		"cover: {type: int, min: 0}", "cover: {type: int, min: 0}, excess: {type: int, default: 0}, share: {type: int, default: 100}",
		"settle: {", "settle: {pay: 'math.greatest(award - math.greatest(params.excess - state.claims, 0), 0) * params.share / 100', ",
		"paid > 0 ? state.claims + 1 : state.claims", "state.claims + award",
	}
)

func strikeVersion(version int, changes []string) string {
	return fmt.Sprintf("version: %d\n%s", version, strings.NewReplacer(changes...).Replace(strike))
}

func TestANewTemplateWhosePaymentsDependOnTheirOrderIsRefused(t *testing.T) {
	r := newRemoval(t)
	r.wantRefused("payer", record.Publish, "", strikeVersion(2, paysOnce), "a limit of one payout")
	r.wantRefused("payer", record.Publish, "", strikeVersion(2, paysTwoClaims), "write a cap on the total as limit")
	for i, changes := range [][]string{hasDeductible, append(undated, paysOnce...), append(undated, paysTwoClaims...)} {
		if refusal := r.offer(r.sign("payer", record.Publish, "", strikeVersion(i+2, changes))); refusal != nil {
			t.Error(refusal)
		}
	}
}

func TestAStoredTemplateOfARefusedKindGoesOn(t *testing.T) {
	t.Parallel()
	r := newCarried(t, paysOnce)
	r.create("strike", "p", oldTerms)
	r.wantRefused("payer", record.Publish, "", strikeVersion(2, paysTwoClaims), "as limit")
	r.wantRefused("payer", record.Publish, "", strikeVersion(1, []string{"name: strike", "pays: once\nname: other"}), "a limit of one payout")
	if refusal := r.offer(r.sign("payer", record.Publish, "", strikeVersion(2, paysOnce))); refusal != nil {
		t.Fatal(refusal)
	}
	r.wantRefused("payer", record.Move, "p", `{"template":"strike@2","earlier":"keep","propose":true}`, "write offer or replace")
	r.must("payer", record.Move, "p", `{"template":"strike@2","propose":true}`)
	r.must("claimant", record.Move, "p", `{"template":"strike@2"}`)
	r.skipTo(2 * ledgerDay)
	r.wantPaid(2, 10, 1000)
}

func TestAMoveChangesNoLimitOrDeductibleThatHasBegun(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, hasDeductible...)
	r.publish(3, "limit: params.cover", "limit: 2 * params.cover")
	r.publish(4, paysTwoClaims...)
	r.create("strike", "begun", oldTerms)
	r.create("strike", "booked", oldTerms, `"cover":{"from":`+insuredAt(300*ledgerDay)+`}`)
	for move, advice := range map[string]string{
		`"template":"strike@2","params":{"excess":400}`: "renew the policy with the new ones",
		`"template":"strike@2","params":{"share":50}`:   "renew the policy with the new ones",
		`"template":"strike@3"`:                         "no limit changes backward",
		`"earlier":"replace","params":{"cover":10}`:     "no limit changes backward",
	} {
		r.wantRefused("payer", record.Move, "begun", `{"propose":true,`+move+`}`, advice)
		r.must("payer", record.Move, "booked", `{"propose":true,`+move+`}`)
	}
	r.wantRefused("payer", record.Move, "begun", `{"template":"strike@4","propose":true}`, "cap its payments with limit")

	// This is how a policy comes by a deductible.
	r.must("payer", record.Move, "begun", `{"template":"strike@2","propose":true}`)
	if r.hall.Books().Contract("begun").Proposal != nil {
		r.must("claimant", record.Move, "begun", `{"template":"strike@2"}`)
	}
	r.must("payer", record.Amend, "begun", `{"ends":"+30d"}`)
	r.must("payer", record.Renew, "begun", `{"ends":"+90d","params":{"excess":400}}`)
}
