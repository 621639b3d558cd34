# A list proves only what it states

## The problem

A site's feed or sitemap decides which articles are read, and whether the site is silent. Four open bugs came from guesses there: that an address with no words was on
another subject (E71), that an odd address could not be asked for (E72), that a date beside a link was its article's (E73), and that an unread part had no correction (E74).
Each had been mended by cases, such as "most entries are nameless" and "five entries are dated that way", and each case left another.

## The options

| | cost |
|---|---|
| more cases | the bugs stay |
| a key that says where a page of links has its entries and dates | one more selector to decay, for the rarest kind of list |
| rule an entry out only by what is stated, and fetch the rest | up to 48 fetches a list, where there were 15 by default |

We took the third. A nameless page costs a fetch, and a model call only if it has the words.

## Details that were not obvious

- Three words anywhere in a path are no name: `/news/world/europe/48213` has them. They must end the address, and no other entry may share them.
  We first took any that no other entry shared, and a lone `/news/world-us-canada-48213` was then passed over.
- Fetching an address exactly as listed would keep `?utm_source=rss`, and such an article could not be cited in an appeal, since links may have no query. So a query is kept only if two entries differ in nothing else.
- Once pages of links had no dates, a full page of search results would have passed for all that there is. One with five articles or more now counts as rolled over.

The cost in fetches on real sitemaps was not measured.
