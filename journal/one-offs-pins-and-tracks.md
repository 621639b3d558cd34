# One-off questions, pins and tracks

A trial as a new user found three gaps. The shortest question took a template and three commands. A seller swapped a judged file, appealed, and was paid 500.
A hurricane cover needed a hearing for each place.

## One-offs

| option | why not |
|---|---|
| The client publishes a template, and makes a policy | Three trips to the log. A template is charged at least 1 MiB of an application's 1 GiB, for good, so about 900 questions would end it |
| One shared contract for each application | Answers become final in order, so one appeal would hold up all later questions |
| A new kind of request | Receipts, bundles and three SDKs' verifiers would all change |
| **An ordinary ask on the contract `@ID`, whose args are the whole question** | Chosen. The proof covers the words and the sources, and no format changes |

The contract is stored only while its question is open, and is made again from the args for an export or a permission. A test asks 100 with different choices, and finds the books as they were.
An appeal still leaves its row on the shelf, as on any policy.

The template is written from the answer's form, and named by that form. Three fixed templates would need no parsing, but a choice would then be free text, and a number would have no unit.
Any form but a plain bool or number is charged for its parse, about 20 ms of the application's ration, so it can ask some 35 a second.
Templates are found by weak pointers. With a plain cache, a node could hold two for one source, and cases are compared by their templates' addresses.

A one-off whose sources say nothing ends undetermined, where a policy's claim is final as "too early". Its patience is 30 s, since a person is waiting.

Dev's stub model goes by the question's words, and finds nothing unless one sentence has them all. Its first version believed the world's comments, which made one site of three conflict with itself.
It now heeds only corrections beside an article.

## Pins

A pin is the address's fragment, as pip has it. A key of the source would need a new version of each template, and this needs only another param.

The bytes alone were not enough. A host could still change what is read by a content type or a charset, by a linked sheet that hides "not", or by a redirect to an address that the model is shown.
So none of those counts. A missing file is no silence in a first hearing.

Before an appeal, the host can take the file away. By the usual rule the question would end undetermined, and a buyer that hosts it could void any payment.
So the appeal waits out its patience, and then a sure answer stands. That lets a host who has won deny the other side a second reading of the same bytes. A copy at the other side's own address removes that too.

## Tracks

`rules/globe` rounds each product by itself, and has its own series for sines and arctangents. Its test has the digest of 20,000 angles, which is the same on amd64 v1 and v3 and on 386.
The assembly for arm64, ppc64le, s390x, riscv64 and loong64 has no fused operation, but was not run.

A filter in CEL for each tier costs about 20 steps a fix, and cannot give the wind at a circle's edge. `track_wind` does, for 10. A fix and its segment took 540 ns at worst, and the first price of 6 steps was too low.
An award is charged 400 times over, so a claim costs about 18 ms of the ration, though a feed gives only one answer to rule on.

The example follows the column descriptions of IBTrACS v4, in the Earth Engine catalogue's copy, and other readers' notes on the file: a row of units, a space for a missing value, spurs, interpolated rows, and knots.
It has not met the live file. Cutting a track to a region could join two fixes across a gap, and pay for a path that the storm never took. So fixes over six hours apart are not joined.

## On five real validators, once each, on a busy machine

- A sweep of 1,001 policies was asked in 28 s, on one hearing. The 1,000 at random places were paid what a separate program found by walking the track.
- 1,200 one-offs from 400 clients, half with choices of their own, were all final and right in 44 s, while one validator was killed and restarted.
