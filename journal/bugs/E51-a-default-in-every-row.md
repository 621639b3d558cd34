# E51: a renamed member was its default in every row

**Found by** an independent tester of the clients and connectors.

**How it showed.** A feed renamed `mag`. Under `earthquake_cover`, a shock of 7.4 was final as 0, and paid nothing. With a column renamed, 150 mm of rain was final as none, and a drought cover paid.

**Cause.** A row's `default` stood in for a member that was absent, just as for one that was `null`.

**Fix.** Some row must have the member, if only as `null` or an empty cell. Otherwise the source is unavailable.

**Tests.** Rows of `TestDataIsMappedWithNoModel`, in `internal/contract`.

**Cost.** A feed that leaves a member out of every row on purpose, such as rain in a dry month, is unavailable too, since it looks just the same. Its template must select the rows that have the member.
