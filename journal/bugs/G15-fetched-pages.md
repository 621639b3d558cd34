# G15: contract try showed other text than validators read

**How it showed.** With `--fetch`, a charset that only the header named was lost, and `/report` was served from the saved `/report.json`.

**Cause.** A saved page's type and address were worked out from its file's name.

**Fix.** A fetched page has a note beside it, with its address and its type. Such a file stands only for addresses that have the same name, as its `http` and `https` forms do.

**Tests.** `TestAFetchedPageIsNotWhatAValidatorReads`.

**Cost, and what is left.** A saved page does not repeat its redirects. Pages that were fetched before have no note, and must be fetched again.

## Found in attacking the fix

An empty reply was saved as a page, for good, where a validator finds the site unreachable. It is no longer saved (`TestAnEmptyReplyIsNotSavedAsAPage`).
