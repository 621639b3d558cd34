# One-off questions

A trial as a new user found that the shortest question took a template and three commands. In the same trial a seller swapped a judged file, appealed, and was paid.

## Where the question lives

| option | why not |
|---|---|
| The client publishes a template, and makes a policy | Three trips to the log. A template is charged at least 1 MiB of an application's 1 GiB, for good, so about 900 questions would end it |
| One shared contract for each application | Answers become final in order, so one appeal would hold up all later questions |
| A new kind of request | Receipts, bundles and three SDKs' verifiers would all change |
| **An ordinary ask on the contract `@ID`, whose args are the whole question** | Chosen. The proof covers the words, the sources and the pins |

The contract is stored only while its question is open, in a section of the shelf that no list of policies reads. It is made again from the args for an export or a permission.

The template is written from the answer's form, and named by that form. Three fixed templates would need no parsing, but a choice would then be free text, and a number would have no unit.
Every one-off is charged for its parse, since a price cannot depend on what a node remembers. In the books alone, an application's ration took 33 or 34 a second. Each cost 0.2 ms with a form that was in memory, and 0.9 ms with a new one.
Templates are found by weak pointers. With a plain cache, a node could hold two for one form, and cases are compared by their templates' addresses.

A one-off needs the scope `manage` too. A sponsor gives its holders keys that may `ask`, and those could otherwise have asked anything at its cost.

An ordinary question pays for none of this but a few comparisons of a name's first byte.

## What the first version, in 133e496a, would have got wrong now

- **It leaked.** A policy now remembers its pages and its overturned answers, in rows that nothing charged for or removed. The kernel deletes them when a one-off ends.
- **Its contract had the date of the block that took the question.** A question is now dated by the next block, so the contract that was made again for an export would not have had the sealed digest. The contract now has no date at all.
- **Every answer would have been `denied`,** since it awarded 0. The template now awards 1 to every answer but "no", and pays 0. A fourth outcome, `answered`, would have broken programs that know three.
- **Silence had a cause of its own,** to end the question undetermined. It is now a final answer whose outcome is `unresolved`, as on a policy, so the kernel and `Verify` need no rule for it.
- **It inherited the network's window,** which is now two hours. With no appellants only the asker could use that window, and the answer has a sure count anyway, so the default is then one second.
- **Its pins were a second design.** A source's `#sha256=` now fills in the template's key `sha256`. That takes a group of sources for each pin, and a template has eight groups, so seven sources can be pinned.
  What is lost: a mismatch is a missing page, and its result does not name the two digests; and copies at several addresses do not stand in for each other.
- **Its stub model dropped a page's first line,** which used to be the address. A test with a one-sentence file found that.

## Quotes

They were in the vote record, which expires, and which only the Go command can check. Reading it would also take a second request. So a one-off's statement has them under a key of its own, and each SDK reads them from the proof.
The statements of other questions are unchanged. The new key at first cost every claim 8 allocations, since the compiled encoder did not know a list that may be left out, and gave the whole statement to the library. `BenchmarkBudgetOfAClaim` caught that. The quotes are one validator's word, as they are in the record.

## Left open

`tallyhall upgrade` has no one-offs to carry from any released format. The next upgrade must carry the shelf's section `o`, or make those contracts again from the open questions.
