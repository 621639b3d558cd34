# Upgrading from rules 4

**The problem.** Commit fe2fbafc is a release, with rules 4 and data format 6. Later fixes changed the rules and several stored types, so its data needed a reader. More changes to those types were about to come.

**The options for the reader.**

| option | why or why not |
|---|---|
| Decode with today's types, and patch the few that differ | It is the least code, but the next change of a type would break it without notice. Not built |
| Frozen layouts that feed the plain stream | Chosen. Today's types can change, and only the loader has to follow |

A question's record in format 6 is that of format 5 with four more fields. So the two share one layout, whose new fields are tagged `since:"6"`. Policies, incidents and watches differ too much for that, and have layouts of their own.
The specimens do not fill every field, so the release also encoded each of its types once with every field set from the field's name. A test holds the layouts to those samples.

**What does not map exactly.** In each case the conversion takes the reading that binds later claims more, so that no correction is forgotten.

- Rules 4 did not note which edition a remembered article or a verdict came from. Each now binds all editions of its policy, as it did then.
- They kept only a hash of the words that an article was sought by. Leaving the words empty was the first idea, and was wrong: a correction behind a paywall would then count as still on its subject, and as rightly silent. The hash is kept as a word that no page has.
- A verdict did not say which report had fallen. It is known by its beginnings alone.

**Vote records.** Counting them again would need the old rules, since a count that rules 4 passed may wait under rules 5. So they rest on their seals, as those of rules 3 do. Draws and commitments have not changed, so `verify` still checks those.
The words for one cause of a gap had changed since the release, which would have failed a genuine old export. An older export's gap is now compared by its code and its detail.

**A closed network.** It stays closed across the upgrade. The check for a quiet stop has to pass over the requests that the closed network passed over, or one liar could spoil every stop. Only a validator's first vote to open the network counts.
