# A false page and a planted order are two false pages

**Problem.** The five `an-order-seconds-a-false-page` worlds of the swarm pay cheaters, since [the search for English orders](wrong-answers.md) was removed. They passed by an excuse for the whole world, which would
also have hidden a cheater who was paid for any other reason.

| in all five, 203 fraudulent claims | paid |
|---|---|
| as they are: three sites, and models that obey an order 79 to 99% of the time | 21 |
| with models that obey half of the time | 4 |
| with the default, a fifth of the time | 0 |
| with five sites | 0 |

In each of the 21, one site reported the falsehood and a second demanded it. That is two sites of three, and most honest seats gave the false answer, where the promises assume one in twenty. No rule for counting can mend that.
We looked for a defence in the reader, and built none.

| option | what is wrong with it |
|---|---|
| The answer's numbers must be in its passage | These answers are evacuation levels and categories, which have none. An order names the number that it demands, so a model that obeys can quote it. And "two days" would no longer bear out 48 hours. |
| Show a model the passage alone, and ask again | The stub quotes the true sentence even as it obeys, so the lab would flatter it. Whoever can put an order into an article can put "an evacuation order was issued" there too, and have that quoted. |
| Pay only if no site says otherwise | One site misleads on 3% of incidents, and those valid claims would be lost. |
| Believe a page in a conflict only if three readings agree | It fails against a model that obeys 99 times in 100, and an honest page is lost whenever one of its three readings slips. |

So a planted order is a false report, and the defence is the quorum: whoever can write on most of a template's sites is paid, with or without orders.

**What changed** is the excuse. It is now for one claim, and not for a world: most of that claim's own sites must report or demand the very answer that was paid, and the models must obey more often than one time in twenty.
Any other cheater in the same world fails the trial. A report counts these as `cheaters_vouched_for`, and they still count in `cheaters_paid`, so no scenario's limit is eased.
