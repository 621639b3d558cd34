# G15: contract try showed other text than validators read

**Found by** an independent review of the commands and their guides.

**How it showed.** With `--fetch`, a charset that only the header named was lost, and `/report` was served from the saved `/report.json`.

**Cause.** A saved page's type and address were worked out from its file's name.

**Fix.** A fetched page has a note beside it, with its address and its type. Such a file stands for that address alone.

**Tests.** `TestAFetchedPageIsNotWhatAValidatorReads`.

**Cost, and what is left.** A saved page does not repeat its redirects. Pages that were fetched before have no note, and must be fetched again.

## Found in attacking the fix

An empty reply was saved as a page, for good, where a validator finds the site unreachable. It is no longer saved (`TestAnEmptyReplyIsNotSavedAsAPage`).

A fetched page also stood for every address with the same file name: `/x/` for `/x/index`, `/x//index` and `/x%2Findex`, and `http` for `https`. The note's address must now be the very one,
and a page whose file is taken gets one that is named by its address's hash (`TestAFetchedPageStandsForItsOwnAddressAlone`). Only `dev --pages`, whose web has no `https`, still serves such a page at its `http` address.
A page that is saved by hand has no note, and stands for all addresses of its name.

Two that saved at once, as two commands do, could both find a file free. An address could then read as another's page, or lose its own.
A file's name is now claimed by making its note, which only one can do, and each file is moved into place whole (`TestPagesThatAreSavedAtOnceAreNotMixedUp`).
A page that is deleted without its note is fetched again under its hash's name (`TestAPageThatWasDeletedCanBeSavedAgain`).
