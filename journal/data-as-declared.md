# Data is as declared, or it gives no answer

## The problem

Every validator runs the same selector on the same bytes, so no count corrects a misreading. And "no rows" can pay, as it does under a drought cover.
Selectors had all of JSONPath and XPath, and 762 lines then tried to tell whether a row had been passed over for its form, by running patterns over the selector's text.
Five rounds of that left [E50](bugs/E50-a-filter-that-cannot-match.md) open. Numbers were floats, so long ids collided, and `1.10` as a text was `1.1`.
Bytes were decoded by a chain of guesses ([E90](bugs/E90-data-in-a-wrong-encoding.md)), and no key could describe a title row, a decimal comma or 02.01.2012.

## The options

| | cost | what it leaves |
|---|---|---|
| more checks on the full languages | each round added cases, and refused some sound data | filters within filters, "or", sums |
| the libraries, behind a list of allowed forms | a parser of those forms all the same, and a second walk to check types | floats for numbers, and dates ordered as text |
| one small language and one walk, for all three formats | stored selectors with "or", functions, slices or `..` must be rewritten | nothing that we know of |

We took the third, and dropped three libraries. A comparison is true, false or a fault, and a fault counts unless another comparison rules the row out.
`where` works likewise, since all other conditions have moved there.
At first a fault was charged no steps, though the walk goes on past it. 121 comparisons on 70,000 empty rows then took 120 s, and now end in 0.6 s.

Values stay as they were written until something reads them as a type. Converting a whole file first was simpler, but under `decimal: ","` it would turn the version `1.250` into 1250.

## Choices at the edges

- **A column may settle its own decimal mark.** Beside `12.5`, `12.125` has one reading. To judge each cell alone would refuse most files that have three decimal places. Dates get no such help: a file would be read from the 13th of a month, and not before.
- **An encoding is stated, never detected.** The first attempt ignored every header on data. That refused a true label of Latin-2, and made a true label of GBK match nothing, with no error.
  Now only a header's Latin-1 is passed over, and data that is also valid UTF-8 under another label is refused. No page of the two corpora of news needs `encoding`.
- **A title row needs `skip`.** Seeking the header would be a guess, and the error shows the line that was taken for it.

## What was measured

Five selectors that the old code could run on saved feeds of the USGS, GDACS, NOAA and the NWS give the same values as before, with one change: `title` and `gdacs:title` are no longer merged into one list.

Of 73 generated ways to save a month of NOAA's rain, the drought recipe read 61 at once, and misread none. A header in capitals was refused, and is now read. A file with no rows is silent, and one run failed in the test's own script.
The other nine are refused: four need `dates` or `skip`, and five are a spreadsheet's serial dates, a row of totals, a header of two rows, a Markdown fence and an empty file.
Of 36 forms of the earthquake feed one was misread, since seconds passed for milliseconds of January 1970. That is now refused.

## The recipes

Each was held against what its feed is documented or reported to send. The tests are in `internal/contract/read_feeds_test.go`.

| template | the feed | what it did |
|---|---|---|
| `drought_cover` | marks a missing day with a number such as -999, or leaves it out | paid for a wet month |
| `price_at_noon` | has no candles while an exchange is down, and sends the next | took a later price |
| `price_reached` | includes the candle that opens at `endTime`, and stops at its limit | counted the hour after the close, and missed all after 1,000 hours |
| `earthquake_cover` | had 15 explosions and 13 quarry blasts among one week's 1,707 events | took them for earthquakes |

The prompts of the other examples now say what does not count: a cancelled flight, a drill, a forecast, a record for the day. No real model has been tried on those words.
