# DESK12: the form lost a payout, and the desk made eight false statements

**Found by** a tester who used the desk of fe2fbafc in Chromium, as an insurer's staff and a claimant would.

| how it showed | cause | fix |
|---|---|---|
| After an offer, a claimant's claim was denied that the API paid under edition 1 | The fix of [DESK1](DESK1-no-edition.md) made the form always send `@edition`, and the network asks earlier editions only if none is named | The form names none by default, and never the newest. A claim that paid nothing offers the earlier editions that the network did not ask |
| Queues said "There are none" long after a stall of 9 s, and a warning outlasted its fault | A load was repeated after five times as long as it last took, so one stall or timeout passed for a dear load | The pause goes by the quicker of the last two loads, and a failure counts as quick. Lists wait 6 s at most. Old totals give their time |
| After a keep, an earlier loss was said to lie before the cover | The sentence took an edition's time for the policy's cover | It is given the edition, and says that another one must judge the loss. It also names the edition whose terms it quotes |
| A search showed the payer's unpaid claim, and hid the holder's paid one of the same number | The node works out ids from the number, which it can do only for applications. The desk looked further only if that found nothing | The node's search always looks through the latest claims too |
| The filter `port` gave one policy of twelve | The desk looked inside ids only if none began with the text | The list of contracts has the filter `contains`, with the usual pages |
| A proposal did not say that it would replace the terms of earlier losses | `earlier` was not shown | Each of its three values has a sentence |
| A booked amendment showed as the present version | The API's `version` is the length of the history | The page shows the version in force, and each booking with its date |
| A node that hung passed for current for 20 to 28 s | Only an error gave a warning | So does any read that has waited 3 s. A page that is seldom refreshed calls the node every 2 s |
| A mistyped token signed in | Any 64 hexadecimal digits make a holder's key | `GET /v1/account` refuses a holder whom no policy names |

Totals are now asked for one at a time, and they and the lists are aborted when their page is left.

**Smaller faults.** Troubled validators have a count. An error says "policy" and "claim", and no longer advises another node, which is no help in a halt.
A countdown ends at "a moment", where a phone showed "Closes in closing". A claim shows "Edition" for `@edition`. Dates that run backward are pointed out.

**The sentence of why** was also held against the ledger's rules. It had no words for `beginning_in_doubt`, and blamed the policy's limits instead.
It did the same for a deductible. And `already_paid` may be owing to another loss within the hours, so it no longer says only "that incident".

**What failed.** The first version of the form rebuilt its fields when an edition was chosen, and so wiped what was typed meanwhile. Fields that are the same now stay.

**Options that were dropped.**

- The form could send the newest edition's number only when the network would not ask again. That copies the books' rule into the page, and naming the newest never gains anything.
- The filter could always use the search. That gives 25 ids at most, before the other filters apply, so it drops matches too. `contains` may have to visit every id, where `prefix` did not. That cost was not measured.

**Tests.** `TestTheDeskStatesNothingFalse` has a story for each fault. The API's part is in `internal/api/search_test.go` and `TestOneTrueSentenceSaysWhy`.
