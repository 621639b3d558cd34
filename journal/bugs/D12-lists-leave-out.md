# D12: lists of results left payouts out

**Found by** an independent review of the API and the SDKs.

**How it showed.** An independent review passed a cursor to an honest node that was a block behind, and the list skipped a payout. A question that was appealed off the shelf while a list was made was in none of its pages.

**Cause.** A list of only ended questions waited for no nonce. Memory was read only before the shelf.

**Fix.** Every list first makes sure that the node is not behind. Memory is read both before and after the shelf.

**Tests.** `TestAListOfResultsLeavesNoneOut` and `TestAListHasAQuestionThatComesOffTheShelf`.
The last line of `TestListsJoinOpenAndEndedQuestionsAtAnyPageSize` pinned the bug, by wanting such a list from a node that is cut off. It now wants 503, and the question itself with 200.

**Cost.** A list of results takes a block or two longer, and a node that is cut off gives none. History and single results are still served there. With questions on the shelf, a page scans memory twice.

**Left.** A question would still be missed if it left the shelf and went back, with a whole appeal heard between, while one page was made.
