# The upgrade from rules 5

The release b06ceb11 has rules 5 and data format 7. Many of the next fixes changed the rules, so its networks needed an upgrade.

## The problem

Every earlier format is read through frozen copies of its types into a stream in plain terms, and the hall builds today's state from that.
The stream knew nothing of what came with rules 5: one-off questions, ledgers, rulings, signed dates, the claims that await a ruling, limited tokens, currencies, timesheets, declared models and the archive of remembered articles.
Anything that the stream leaves out is lost without a word. And several people were changing the stored state on the same day.

## Options

| option | for | against |
|---|---|---|
| Frozen copies and a longer stream, as for format 6 | Today's types are then free to change. | The books' types have 379 fields in 18 sections of the shelf, and the questions' have 243. Each would be written three times, and one that was forgotten would be dropped silently. A ledger that is replayed from results also loses what only it knows, such as the time that a ruled loss counts for. |
| Start the new program on the old checkpoint as it is | There is almost no code. | A hearing that is under way would mix votes under two rules. Three bugs (JURY5, JURY6, CLUE2) had spoiled just that part of the state. The dockets and timers were being laid out anew. |
| Take the books over whole, and load the open questions into a new kernel | Nothing in the books can be left out, because nothing is listed. Hearings, dockets, lines and steering are built again, as in every upgrade. | Today's types must go on reading format 7. |

We chose the third. The first two were not built. The counts are the lines of the two files `testdata/format7.layout`.

## What keeps it true

- `TestStoredTypesStillReadFormat7` compares the stored types with a description that was taken from the release. A field that is moved, retyped or added fails it, unless the new field is tagged `since`. Such a field is padded in as zero.
- The description cannot see a constant that is renumbered, or bytes that are packed by hand. For those there are two specimens that the released program made. One has every feature of rules 5, an archive, a backup in each form, and the requests that rules 5 should have refused (WIRE1, WIRE11, WIRE12). The other has an appeal that is held for a link.

## What we had not expected

- **The timesheet is not all in the books.** Most of a month's votes are taken from steering's standings when the sheet is read. A new steering would have set every validator's month to nearly nothing, so the upgrade adds those votes to the sheet first.
- **A carried round hid a part of each commitment.** Records showed 16 bytes for every carried round, since all earlier rules had 16. Rules 5 have 18.
- **A second upgrade could make a true record fail.** A record notes only the last time that an upgrade opened its windows. An appeal that was filed in a window which an earlier upgrade had opened would have seemed late, so `verify` now leaves appeals from before the last upgrade to the seal.
- **Rules 5 serve a seal before the log has it.** So the log's tail cannot show that no client saw a later result. The upgrade therefore refuses a network of rules 5 that was not closed, and one in which a claim's hearing had a vote after the last stored seal.
  Refusing for any vote was our first thought, but the checks of a watch go on in a closed network, and would have spoiled most stops.

## Old records

We could have treated records of rules 5 like those of rules 4, whose votes are not counted again. That would have taken a check away from every existing export.
So `verify` counts such a record by today's rules first. Only if that fails does it fall back on the draws and commitments, and it then says that it did not count again.
One gap is left. If a later rule changes only how a losing vote is shown, an old export fails, and its owner must export it again. We preferred that to accepting a file in which a seat's answer had been edited.

## What we ran

- The drill under load, from b06ceb11, with four validators on a busy machine of eight cores. It refused a spoiled stop, and converted in 5.7 s though one operator's command was killed. All 1,459 results were alike on all nodes, and each policy was paid once.
- `tallyhall dev --upgrade-from`, which now closes the network too.
- The commands of b06ceb11 against the upgraded network. Asking, one-off questions, policies, lists, tokens, audits and `verify` of a result all worked. `explain`, `export` and `verify` of an export refuse a record of rules 6, and the first two try the nodes until their timeout.
  We could have hidden the version from them. They would then have counted such records by the old rules, and accused an honest network wherever a mended rule matters.

The pin on the layouts failed within minutes of being merged: a change to the pacing had added a field to the books' throttle, which nobody had thought of as stored.
