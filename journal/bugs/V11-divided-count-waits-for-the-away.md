# V11: a count that a correction had divided was not read again while any seat was away

The swarm found this once it failed on missed limits. In trial 1010073, with the default pages and models, 118 of 283 payable claims ended undetermined.
A third of the validators lied, and some feigned an outage.

**Cause.** A divided count was read again only when nobody was left to wait for. So it waited for the liars for its whole patience, and then blamed a fault, or those who withheld.

**Fix.** From 20 s after its call it is also read again, if those who have answered are enough for the bar. One reading is kept for the return of those who are away.
And a count whose missing seats stand in the models' queues is not read again, which threw their work away.

**Test.** The story `divided_while_away`, in `internal/hall`. With a correction every 5 s, that trial lost 142 of its story's 391 claims, and now loses 31. With one every 10 s it lost 8 of 403, and now loses one.

**Cost.** A divided count that does need the missing seats is read up to three more times while it waits. The story `two_of_seven_down` shows those readings, and ends with the same answer half a second later.

**Left.** The trial itself corrects its story every 2.7 s, faster than a hearing reads, and still loses 34 of those 283. Reading again at once lost fewer, but used up an appeal's rounds within seconds of an outage.
