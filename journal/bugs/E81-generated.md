# E81: an XML element named `generated` was dropped at any depth

**Found by** an independent tester of the clients and connectors.

**How it showed.** A wind farm's `<month><generated>530</generated></month>` never reached the model, and the deadline's 0 stood.

**Cause.** Names that describe a response, such as `request_id`, were dropped everywhere in XML.

**Fix.** As in JSON, they are dropped only at the top, or under `meta`, `metadata` or a feed's `channel`. In both, `generated` is dropped only if its value looks like a time, or it is an attribute of the root.

**Tests.** Rows of `TestExtract`.

**Cost.** XML that keeps a request's id deeper down differs at each visit, so a model reads it anew.

**What the fix caused,** as an independent tester found. Every open name was read again for each element, so a file under 1 MB held a parse worker for minutes, and honest claims ended undetermined. Each open element now keeps one flag (`TestLongNamesAndAddressesAreNotReadAgainAndAgain`).
