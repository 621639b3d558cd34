# READ31: ordinary times, labels and files are refused

A tester of the reader left these as leads.

| input | cause | now |
|---|---|---|
| `T24:00` | Go's parser has no such hour | the next midnight as a moment, and the day that it names as a date (ISO 8601) |
| `202601051200` | no layout | read, unless it also reads with a year of two digits, as `201201051200` does |
| `EST` | no zone had a name | read in the form of RFC 5322, which fixes its meaning. Elsewhere the error asks for an offset |
| `8.025E+01` | its point might mark thousands | read, since nobody marks those before an exponent |
| lines of JSON | one value was expected | a list, if each is an object that tells of no error and no next page |
| `charset=none` | an unknown label was an error | no label, as in HTML's standard. Bytes that do not fit are still refused |
| `<script/>` | XHTML was read as HTML | empty, if the type is XHTML's. As `text/html` it opens a script, as in a browser |
| a quoted `asked` | YAML makes it a text | read, or refused with its line |

**Tests.** `internal/web/ordinary_test.go`, `TestATimeIsReadIfAStandardGivesItOneMeaning`, `TestATimeInDataKeepsItsHourAndItsDay`, `TestALabelThatNamesNoEncodingIsNone` and `TestWhenACaseIsAskedMayBeQuoted`.

**Found on the way.** A mapping took any time with no colon for a bare day, so `20260105T120000Z` lost its hour.
