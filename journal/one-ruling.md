# One vote and one ruling

**Decision.** A vote is what each site said, and reads no terms. One pure function, `ruling.Rule`, ranks the sites by their awards, and gives the least and the most that could be owed. The least is paid.

## The problem

Seats merged their sites into one answer, and the award was worked out from that. One site could then move a payment within a tolerance (E40), so the vote grew a list of the reports behind it, and the count a second weighing by award, a third by payment, and a search for words.
Appeals had other rules again. Each mend left a case: ties on two fields, on a later state, on a text (E41), on bounds (E86, M56).

## The options

The design's model measured these, with the truth within an hour of a threshold. They are the shares of claims with no answer.

| award | merge, then rule | rule, then rank |
|---|---|---|
| flat | 19% | 18% |
| tiers | 21% | 18% |
| graded | 12% | 2%, and 37% are `at_least` |
| bracket | 27% | 29% |

So ranking costs almost nothing, and it needs no case for ties. Its own first draft paid when both reporters had withdrawn, or were down, in an appeal. Unheard and unclear sites therefore stay in both of an appeal's rankings.

## How it is checked

An oracle lists every world that the sites' words allow. None of 121,072 first hearings and 726,432 appeals overpays or wrongly denies, and nine planted faults each fail one of its three general checks.

## What the old tests showed that users lose

The cases of the old weighing were kept, and run against the new rule. These came out otherwise.

- Bounds or a tie across two tiers paid the lesser tier. Without an `incident` they now pay nothing, since no later claim could bring the rest.
- 71, 72 and 74 paid the bracket "72 to 73". It is now left open, and `combine: median` pays it.
- Four sites that say 60, 71, 72 and 74 deny every bracket of two degrees, since three are outside each.
- An answer's fields are ranked one by one, so it may join one site's beginning to another's end. The award does not rest on it, and a result shows a site's own statement where the joined one would not earn the award.
