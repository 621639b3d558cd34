# A restored hall must equal one that never stopped

**The problem.** Testers found three separate ways in which a validator that had restarted computed another state: [a cache that the whole process shared](bugs/CLUE1-a-refused-vote-stays-in-a-cache.md),
[a value that was worked out again from later facts](bugs/JURY5-an-appeal-during-a-review.md), and [a field that checkpoints left out](bugs/JURY6-a-restart-forgets-a-subjects-pages.md). Each could stop a whole network.

## Every cache has an owner

| cache | its owner now |
|---|---|
| seven memos and a list of words in `contract` | a `contract.Memory`, which a hall's books make. The zero value remembers nothing. |
| the templates of one-off questions | the books |
| the bars of each population, and their tables of chances | a `ballot.Reckoner`, which a hall makes. The API has another. |
| the CSS selectors that are known to parse | none: it was deleted |

`TestPurePackagesHaveNoMutableGlobals` refuses a global that any statement writes, or whose type holds a lock or an atomic value.
