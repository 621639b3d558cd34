# Lists and totals that do not grow with history

## The problem

A page of a list decoded up to 20,000 questions, everybody's, and filtered them afterward. Totals did the same for all pages. At 2.73 million results, which is 23 minutes of the peak,
a small application's list of its ten claims took 47 s and 137 pages, and a total had counted two thirds after 20 s. With two million questions open, `disputed=true` was unfinished after 13 s.

Three things bound any cure. A result may keep 40 bytes of local disk, of which ids and contracts' lists take 32. A block must not get dearer. And old results, archived or of earlier releases, are not rewritten.

## The options for results

These were weighed by arithmetic. Only the last was built.

| option | why, or why not |
|---|---|
| a list in the database for each filter, such as owner and status | 2 to 10 bytes and a write for each result and filter. Two filters together need an intersection, and no total comes of it |
| running totals by owner and day | no filter but those two, and a wiped node gets its results out of order |
| an index inside each archived pack | a rare status needs a read of every pack, and totals fail while the archive is away |
| **a tree of sums by class** | one structure gives both: a total adds up its nodes, and a list skips those that have no class which it wants |

A class is an owner, an asker, a template, a currency, a status, an outcome and a cause. Holders count as one asker. Each sum also has its first and last times, which serves the four filters on dates.
A leaf has 4,096 results, and a byte for each that names its class. With 1,024 results and the classes spelled out in each, a leaf of 120 classes would have taken 8 bytes a result. So classes have numbers, and an owner gets at most 4,096 of them.

The tree is derived and local. A write feeds it from memory, and a goroutine reads into it whatever it lacks. That one path serves a crash, a recovery, an upgrade, an empty disk and damage, and readers scan what it has not reached.

A key is looked up by the id that it would have for each application. Holders are too many to try, so their keys have rows of their own, as a 32-bit hash.

## The options for open questions

| option | why, or why not |
|---|---|
| an index in each node's memory | about 450 MB for 14 million, and a scan of the shelf at each start |
| a row for each question, by class | a third more rows for the hall to write, and for every node to hash |
| the class at the front of a question's key | no new row, but the large table would no longer be written in order, and compactions would rewrite it |
| **sums for each height and class, and the class's tag after the height in the key** | a few rows for each block, and a seek finds one class's questions at one height |

A total counts memory and those sums in one loan of the hall, and then the results up to that very height. So it counts each question once, and needs no set of those that it has met.

## Who may see what

A class does not say whether its contracts are public, and that can change. So the books note which owners have ever shared a contract with whom. All other owners' classes are skipped.
A contract may name 2,048 applications, and a row for each would cost far more than its name does, so past 16 it counts as shared with all.

## Measured

`BenchmarkLists` has two networks of four real validators, with 1 and 10 million results. It asks each for the first page of 57 lists, five times by turns.

## What went wrong

- The first generator ran `recover` after it had written the history, and that checks every result: 3.5 minutes for a million. It now recovers on a hundred results, and puts the long history in afterward.
- A check of a change's policies passed an empty reader to mean "all contracts". With the owners' index it would have seen only public ones. The compiler showed it, and no test had to.

## Left

- A total on one contract, or for a token that is limited to a prefix, reads each claim that it counts. Giving busy contracts classes of their own would cure the first.
- A reader who may see some of a large payer's contracts passes over all of that payer's claims. One public policy is enough for that.
- A total that filters by windows gives no cursor among open questions.
- While a contract is in quarantine, totals of its owner's open questions read them one by one, since any of them may count as parked.
- A question's other filters cannot use the index of a contract, unless they leave at most 1,000 results of that owner.
