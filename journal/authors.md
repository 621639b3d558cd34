# Tools for contract authors, and the world outside ours

**Versions.** A name was bound for good to one source, so a typo cost a name. Now `NAME@2` is, and only the name's owner may
add one. We considered letting a bare name mean the newest. But a request to create policies is signed and retried: it
would get terms that its signer never saw, and a retry after a new version would conflict with its own first attempt. So a
bare name is version 1, and `contract create` mentions a newer one. We did not build amendments. They need the consent of
both parties and a way to carry state over, and without them no term can change under an open question.

**Stubs for any template.** The world's stubs know four templates. We could have had authors write down what each stub
answers, but then `try` would test nothing of their pages or extraction. `lab/stubmodel` instead takes the schema, question and
page from a validator's real prompt, and matches words. It is easy to fool, and the examples' pages were written so that it
can read them. Its use is its habits: two stubs in seven round, so 69.6 against a pass mark of 70 gets 22 of 42 votes.

`try` shares the desk's prompts and parser and the contract's comparison, but restates leading and voting in `seat.go`,
because the judge needs a hall's duties. If the judge's rule changes, that must follow. Tokens are estimated from bytes.

Writing the examples found a bug: no state could start as an empty list, since CEL gives `[]` no type.

**Extraction.** We wrote 28 awkward pages, each with what it says, before touching the extractor, and guessed that a few
would fail. 20 did. The worst changed facts without a sign:

| the page | we read |
|---|---|
| 53, a footnote mark 1, hours | 531 hours |
| a score of 2 and 1, side by side | 21 |
| a table with a row span, or an empty corner | values under the wrong headings |
| two lines of JSON, "closed" and then "open" | only the first |
| one stray byte in a UTF-8 page | every accent spoilt |

All pass now, though we changed two expectations: `km2` needs no caret, and a hidden column stays as an empty one, which
keeps the rest in line. A 29th page was added for a mistake of our own: heeding `<style>` would blank a page that a script
fades in. Repeating spanned cells let 2 MB of markup cost 658 ms; with a budget of 20,000 cells it costs 49 ms. One of the
world's pages takes 32 to 35 µs, up from 26 to 33 (three runs each, on a shared machine). These pages are still our own
writing: no real site was read.

**Providers.** No real provider was reachable, so both protocols are tested against local fakes only. We expected
Anthropic's key in `X-Api-Key`; its client, at v2.19, sends a bearer token, and we left that to the client. Both vendors'
constructors read keys and addresses from the environment, so we build the clients without them. Neither retries: the
judge knows which call matters next. A rate limit refuses after a second's wait for the same reason.

**Doctor.** It greets peers with no certificate. Dialling as the validator would prove more, but a member's newest links
displace its oldest, so a check could have cut off the running node.
