# The explorer, and a record that travels

**The problem.** The first explorer was one page that showed answers as JSON. It had no policies, no search by anything that
a clerk knows, and no appeal. It had no browser test, and nobody had looked at the HTML report in a browser.

**No framework, no templates on the server.** The binary must build with Go alone, which rules out a bundler. Rendering on
the server would need a second path for live updates. So the site is ES modules on the public API. One function makes every
element and turns every string into a text node; the policy's `trusted-types 'none'` has the browser refuse HTML from strings
besides. These were judgments: we did not build the alternatives.

**Patch, do not replace.** The old page swapped its whole body on each change, which drops the focus. Fifteen lines now patch
it in place. That keeps the focus by position, so on a busy list Enter could open a different claim than the one that was
read; a list therefore holds still while the keyboard is in it.

**Polling, with a cache.** The overview needs open questions, which the event stream does not carry. It is polled each second,
and the node makes it at most once a second for everyone. Blocks wait while the hall is read, so we timed that part, on a
shared machine:

| while the hall is held | time |
|---|---|
| a census of 20,000 open questions | 1.9 ms |
| search: matching 100,000 contracts' names, as first written | 19.7 ms |
| search: copying the names, to match them afterwards | 2.5 ms |

Searches are also limited to five a second at each node. An index would do better, and would be one more thing to restore.

**An export is checked by making it again.** Checking the readable record field by field would miss the next field that
somebody adds. `verify` instead rebuilds the whole file from the sealed bytes and compares it token by token. A test changes
each value in turn. The price: reordered keys fail, and a change to the record's JSON needs a new format name. The sources'
addresses are not sealed, so they stand apart, under `unproved_sources`.

**What the browser found.** An operator's long name pushed the validators' table 5,525 pixels off a desktop screen, though the
phone layout, which we had worried about, held. Only the screenshots showed the rest: "Header.Authorization:" in front of an
error meant for a clerk, an audit "voting" with 0 seats, marks on seats with no key, and an axis label that read as a total.

**Not tested.** Any browser but Chromium, a screen reader, and the explorer at 400 validators. Every query of the dashboard
returned data from Prometheus 2.42 on a dev cluster, but the dashboard has not been opened in Grafana.
