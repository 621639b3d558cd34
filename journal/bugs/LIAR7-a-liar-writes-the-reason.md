# LIAR7: one liar puts a false fault, and words of its own, in a sealed reason

**Found by** a tester of lying validators.

**How it showed.** Three validators of four had no model. The fourth excused itself for an address that it had made up, and the reason blamed that page.

**Cause.** A reason gave the leading account among the excuses, and seats that are down give none. The link in a `link_unread` reason likewise came from one seat's explanation.

**Fix.** An account is named only if it leads by more than could be liars, or by over half of the seats. An explained link must be one that a party gave or an earlier hearing named, on the site that the votes lack.

**Tests.** `TestALiarsExcuseIsNoPartOfAReason` and `TestALiarsExplanationNamesNoUnreadLink`.

**Cost.** Liars can keep an address out of a reason. The `gaps` of a record still show the leading account, and one seat's words.

**Left.** Votes name only the site of an unread link. If it has several such addresses, the seat that explains chooses which is shown.
