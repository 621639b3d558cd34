# D48: a node that was named twice was two witnesses

**Found by** someone whom the record does not name.

**How it showed.** The Go client took the same URL twice as two nodes. Python did so if the two differed in case or in a default port. TypeScript did not.

**Cause.** Go counts witnesses by their place in the list, and Python compared URLs as they were written.

**Fix.** Go refuses such a list, since to drop one would renumber the rest. Python spells each URL one way.

**Tests.** `TestANodeThatIsNamedTwiceIsNotTwoWitnesses`, and its twin in Python.

**Cost.** A command with the same `--node` twice now fails.

**Left.** No client can tell that two different names lead to one validator. A client of one or two nodes takes one's word, since to ask both would stop it whenever one is down. Each SDK's configuration now says so.
