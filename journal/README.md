# The journal

Each page of the journal takes one problem. It says how we knew of the problem, what we tried, what each option measured, and where we guessed wrong.
A page tells of the code as it was then, and [the documents](../README.md#choose-your-path) say how it is now. Where we built a design that lost, the page names a commit that has it.
Bugs have [pages of their own](bugs/README.md), and the [glossary](../docs/GLOSSARY.md) explains the terms.

## The ten decisions that matter most

Read these in order. The first five are about getting the answer right, and the others are about getting it soon.
Each gain is against the design just before it, and most are from one run. *The p99* is the time within which 99 of 100 questions are final.

1. **[A vote is the validator's own answer, and nobody chooses who is drawn](answers-as-votes.md).** At first, validators voted yes or no on a leader's proposal, and an asker could foresee the draw, and vary its question's id until it liked the validators that would be drawn.
   A lying third could then stop 72% to 100% of the claims that it picked. It can now stop under 2%. The price was a p99 that was 14% longer.
2. **[A small kernel decides, and the tuning code can only ask](kernel.md).** Safety used to be spread over 71 functions, among about 79 rules of tuning, and every attack on valid claims came in through one of those rules.
   A mistake in tuning can now cost time, but it cannot change an answer.
3. **[The form of a model's reply must not decide the answer](the-form-of-a-reply.md).** We tried a small real model, and found that our reply schema turned a plain answer such as "17" into "not reported" or "disputed".
   Once the schema accepted a plain value, that model read 39 of 78 test pages rightly, where it had read 26.
4. **[A vague report counts for what it proves](vague-reports.md).** A page that reported an event with no date used to count as silence. On real news, a capable model then got 17 of 27 questions right, and two ended in a false "No".
   With this rule it got 24 right, and none wrong.
5. **[Each policy owes one sum, whatever the order of its claims](one-sum.md).** We used to record each payment against one incident, such as one storm. When two incidents turned out to be one, the payments had to be moved between them. That caused 30 of our 68 bugs of payment.
   One pure function now says what all of a policy's losses are worth. Its price is that a few holders get less than the old rule gave: on made-up earthquakes, total payments fell by 0.36%.
6. **[A block's bytes travel ahead of the block](spreading-ahead.md).** A slow block gathered more bytes, which made the next block slower still. We first built [rigs that show this on one machine](closing-the-loop.md).
   In those rigs, sending the bytes early cut the time that a vote takes to get onto the shared log from 0.41 s to 0.25 s, and from 1.72 s to 0.85 s across three regions.
7. **[An appeal's validators are drawn before the appeal is filed](drawing-appeals-ahead.md).** Nine in ten of the slowest claims waited for an appeal. The appeal's validators now begin to read as soon as they see it, before it is in a block.
   In simulation that took 2.5 s off a p99 of 25.4 s.
8. **[A validator opens its secret vote as soon as the log allows](revealing-ahead.md).** It used to wait until it had processed every earlier block, and a tenth of the machines ran over a second behind. Each count waited for its slowest voter.
   In a simulation of busy machines, the p99 fell from 23.6 s to 20.2 s.
9. **[A validator learns its model provider's pace](fitting-a-provider.md).** Our defaults fitted simulated models that answer in a second. With models that take 20 to 45 s, seven validators answered none of 47 questions.
   They now answer all 47, with no setting changed.
10. **[Lists and totals use an index](lists.md).** The index counts the results of each stretch of history by owner and status, so a list skips the stretches that have nothing for it. With 2.7 million results stored, a small application's list of its ten claims took 47 s.
    With 10 million, the first page of every list now takes under half a second.

[Where the time goes](where-the-time-goes.md) follows the p99 on 400 real validators through those changes, and says what still stands in the way.

The rest of this page is an index of every decision. "The design", where a page says that, is the plan that came before the code. It is not in this repository.

## Agreeing on an answer

Start with [answers-as-votes](answers-as-votes.md) and [kernel](kernel.md). Pages that speak of ballots, proposals and audits are of the first design, which those two replaced.

| page | decision |
|---|---|
| [baseline](baseline.md) | Build the plain rules first, and measure everything against them. They pay about one cheater in ten. |
| [attacks-on-the-first-design](attacks-on-the-first-design.md) | Teach the lab the attacks that it lacked, and measure the old rules under them: they stopped valid claims, and paid every pleading fraud. |
| [answers-as-votes](answers-as-votes.md) | A vote is the seat's own answer, and each draw is from the seal of the block that called for it. It costs a step, and stops the attacks on valid claims. |
| [one-ruling](one-ruling.md) | A vote is what each site said. Rank the sites by their awards, and pay the least that is owed. |
| [outcomes](outcomes.md) | Every result is awarded, denied or unresolved. Each SDK works that out from what is sealed, so old results have one and no node can lie about it. |
| [a-question-about-a-period](a-question-about-a-period.md) | A market is asked about its days, and a report of another occurrence is put aside by rule. An index's dates show no silence, and an earthquake is paid only once it is reviewed. |
| [liars-under-hearings](liars-under-hearings.md) | Liars try each lie on the real count first. Each attack is measured alone, and two of them still miss a limit: a third who fall silent at once, and a third who hold up a borderline appeal. |
| [kernel](kernel.md) | A small kernel decides, and steering only asks. It is explored exhaustively among four validators, fuzzed among more, and checked by planted faults. |
| [one-count](one-count.md) | One pure function counts ruled votes: the first answer with a bar passes, a beginning is a span, and an appeal is a first hearing. |
| [compact-votes](compact-votes.md) | A commitment is the padded vote, enciphered, and a reveal is eight bytes. |
| [proving-what-is-open](proving-what-is-open.md) | A sealed register and a reader's challenge let one node prove an open question, in place of 136. |
| [late-appeals](late-appeals.md) | Copies of late appeals were half of the real blocks. A node no longer carries an appeal whose refusal is final. |
| [flat-kernel](flat-kernel.md) | Seats are recycled rows, and votes are read and ruled on beside the hall. Questions and answers stay ordinary Go, and the budget is missed. |
| [counting-ahead](counting-ahead.md) | Votes are counted while their block is voted on, and hearings are fetched from memory in groups. That takes a third off the serial time, and under a tenth off all CPU. |
| [rows](rows.md) | Steering looks at fewer hearings, and hearings and counts take half the memory. Questions stay ordinary Go, and the aim of 4 kB each is missed. |
| [instructions](instructions.md) | The hall is bound by its instructions, and not by memory. A vote's majority spares its ranking, and each cause has a budget. Fewer looks lost among silent liars. |
| [two-families](two-families.md) | Every answer needs two operators and two model families, and a misreading counts once for only a minute. |
| [steering](steering.md) | Every steering rule, and what switching it off costs. |
| [final-runs](final-runs.md) | Every scenario on the second design, in simulated time and on real machines. |
| [counting-afresh](counting-afresh.md) | The mended count at 400 simulated validators pays no cheater, and keeps its limits on wrong and stopped claims. One scenario now misses its limit on the wait. |
| [when-to-accept](when-to-accept.md) | Accept only when the ballot's whole bar is met. Accepting at a majority gains 0.2 s at the median, and loses up to 3 s at p99. |
| [reading-sources](reading-sources.md) | Read each source in a call of its own, which proved cheaper as well as safer than one call for all. |
| [data-as-declared](data-as-declared.md) | A small language of selectors whose every step is checked, keys for how a file writes, and recipes held against their real feeds. |
| [what-a-list-proves](what-a-list-proves.md) | An entry is ruled out only by a stated date, a title or a name of its own. Any other is fetched, and what is not read is a gap. |
| [seats-own-answer](seats-own-answer.md) | A seat hears each site's latest report, reads again when they differ, and probes before it blames itself. Six pages a question buy about a second. |
| [the-form-of-a-reply](the-form-of-a-reply.md) | The schema forces nothing, a null is never repaired, and only the page may be quoted. A real model showed that our form turned right readings into silence. |
| [an-exam-on-real-news](an-exam-on-real-news.md) | Score outcomes on labelled real pages, with a reader that has seen only the prompts. Count reports and silent pages apart. |
| [site-voices](site-voices.md) | Only stated times order a site's pages, every other statement counts, and the rest of a page may only object. Which lines of it are read, at 1.66 calls a page. |
| [pages-read](pages-read.md) | Three quarters of the pages are the seats' quorums. The third site is read at once where a second is cheapest, and appeals of the same number share their readings. |
| [grid](grid.md) | The scenarios, varied a thing or two at a time: what was fixed, and why each remaining miss is missed. |
| [changing-pages](changing-pages.md) | Judge by what the voter itself saw on a page when the question was asked; do not read it afresh or wait for quiet. |
| [close-calls](close-calls.md) | A divided ballot skips to a size that luck cannot decide. If the dissenters only just disagree, a new leader tries. |
| [idlers](idlers.md) | Find those who do no work by comparing them with their fellow seats, and not by deadlines. |
| [stalled-reveals](stalled-reveals.md) | Notice silence from missing seal shares, and call more seats only when that will not add to an overload. Wait for a seat until it has had the time to reveal. |
| [missing-votes](missing-votes.md) | A split appeal lets its outcome stand only if its missing votes could not have won it. Otherwise the question is decided afresh. |
| [losing-a-tenth](losing-a-tenth.md) | Draw the absent last, never mistake a slow node for a liar, and stop the clock when most are behind. |
| [benching](benching.md) | Draw validators in poor standing last, besides calling spare seats. It halves the seats when a third lie. |
| [appeals-and-overload](appeals-and-overload.md) | Keep each hearing short, share the model among kinds of ballot, and refuse by a node's own queue. |
| [shared-ballots](shared-ballots.md) | Keep one ballot a claim. Sharing one among like claims saves seats, but no time. |
| [votes-on-the-log](votes-on-the-log.md) | Commit and reveal on the log. Voting inside the committee is faster, but costs 0.6 core on every node. |

## The log, the keys and the disk

| page | decision |
|---|---|
| [cheaper-log](cheaper-log.md) | Check votes in groups, stripe a block over its proposer's peers, and write it once. |
| [short-blocks](short-blocks.md) | Wait only for the quicker validators, send votes by way of the proposer, and cross between regions once. |
| [fixed-cost](fixed-cost.md) | Stop polling every member for reads, count most votes past the queue, and use several tellers. |
| [ordering](ordering.md) | Take entries straight to the next proposers instead of flooding them. Keep CometBFT's consensus, and replace the rest of its node. |
| [stock-or-ours](stock-or-ours.md) | A stock CometBFT node won the trial at 400 validators, replaced ours, and was removed again. |
| [divergence](divergence.md) | A node that diverges keeps its store. Operators rebuild the state from receipts and results, and count no vote again. |
| [recovery](recovery.md) | A mark beside the keys keeps old disks from reviving the log. Operators restart it together, from one disk if need be. |
| [upgrade](upgrade.md) | A network stops at a checkpoint, and its operators convert that and seal it off the log. A recorded log is the rules' fingerprint. |
| [upgrade-from-rules-4](upgrade-from-rules-4.md) | Format 6 is read through frozen layouts. What a policy remembers is carried so that it binds no less, and old records keep the checks of their draws and commitments. |
| [upgrade-from-rules-5](upgrade-from-rules-5.md) | The books of format 7 are taken over whole, and a test pins the layouts that this relies on. Open questions go into a new kernel, as in every upgrade. |
| [replaying-results](replaying-results.md) | An upgrade fills each ledger from its policy's sealed results, once and in order. The stored tallies had lost facts. |
| [note-for-cometbft](note-for-cometbft.md) | The faults that are CometBFT's, and what we do about each. |
| [restarts](restarts.md) | A starting node signs only above a fresh nonce of its own, with one exception for a halted log. A judge remembers what it has said until the ballot is done with it. |
| [closing-the-log](closing-the-log.md) | Halt consensus between two steps, and only then stop it. CometBFT's own way could hang for ever. |
| [seals](seals.md) | Every node combines every seal, so there is no single combiner to wait for or to trust. |
| [seals-beside-the-log](seals-beside-the-log.md) | Flood each seal as soon as it is combined. Seats read on it at once, but a proof waits until two thirds hold its block. |
| [drawn-before-dated](drawn-before-dated.md) | A question is taken and drawn with the block that carries it, and dated by the next. One whose hearing could turn on the date waits for it. |
| [founding](founding.md) | Operators generate the seal's key together, through a shared folder. |
| [membership](membership.md) | What the hall and the node do when an epoch begins. Open ballots keep their bars, and the new set signs what is unsealed. A tenth of 100 were replaced at the peak, with a clean history. |
| [resharing](resharing.md) | A change reshares the key in the founding's rounds. Pieces are encrypted to old shares, so destroying one destroys it. |
| [operators](operators.md) | Each deal proves its secret. One command waits for all, with no clerk, and settings and rules change by signatures alone. |
| [damage](damage.md) | Hold the store to the seals, set a damaged database aside, and start afresh in the same process. |
| [two-histories](two-histories.md) | Nodes exchange their newest seals, and any two that contradict each other halt them all. |
| [storage](storage.md) | Sync nothing but the checkpoint, and encode that while later blocks are applied. |
| [segments](segments.md) | Append history to files, name hearings by digest, and find ids without filters. |
| [shelf](shelf.md) | Keep on disk only the shelf of the saved checkpoint, and seal it by a sum that needs no rereading. |
| [archive](archive.md) | Move old history to a folder or a bucket that nobody need trust. |
| [packs-as-donors](packs-as-donors.md) | A node checks anybody's pack against the seals, with the code that checks a peer's history. |
| [lists](lists.md) | Add results up by class in a tree, and let lists and totals read only what they want. |
| [long-windows](long-windows.md) | Read the questions of ending windows ahead, and let the shelf grow to 14 million. |
| [letting-a-pile-out](letting-a-pile-out.md) | Throttle the work that has piled up by the clock and the seals, with turns by owner. |
| [leaping](leaping.md) | Let an empty disk vote once it has the sealed ids, and fetch old results afterward. |
| [incremental backups](incremental-backups.md) | Copy and check each closed file once, and scrub by sample. |
| [snapshots](snapshots.md) | Prune the log, and let a node that is far behind verify history forward from any peer. |
| [changing-the-log](changing-the-log.md) | The log checks a change itself, and a signed header proves which of several signed changes won. Says what past keys can forge. |

## Contracts, applications and people

| page | decision |
|---|---|
| [counting-tokens](counting-tokens.md) | Bill an application by all validators' running totals, each held to what a third of them bear out. A median of each hearing let liars raise a bill twelvefold. |
| [storm](storm.md) | Share checks among applications, rule once for each class of terms, and pace claims by the seals: 252,000 paid within 90 s. |
| [watches](watches.md) | A check goes through the kernel like a question, and leaves nothing behind. 40,000 policies checked each minute are paid within 71 s of a story. |
| [one-sum](one-sum.md) | A policy keeps its losses, and one pure function says what it owes for them all. No money is booked to an incident, so the order of claims cannot matter. |
| [sums-in-turns](sums-in-turns.md) | No exact sum can be kept cheaply, so a dear claim is worked out over many blocks. It holds up only its own payer. |
| [watches-and-the-ledger](watches-and-the-ledger.md) | A watch claims every loss that the ledger lacks, even one that pays nothing yet, and asks about each stretch between the known ones. What the ledger cannot pay rightly is refused. |
| [accounts](accounts.md) | Keep each policy as bytes, so that it holds what it is charged for. A token is a key, the parties never change, and an incident is anchored where it was first paid. |
| [reading-pages](reading-pages.md) | Keep our own reader, which now weighs class names only after the whole page: two libraries lose more pages, at 8 to 80 times the CPU on the lab's. Count a document's parts before decoding it. |
| [own-text-and-the-rest](own-text-and-the-rest.md) | Part a page into own text, the rest and what is dropped. Styles mark with no cascade, and only stated times date a page. Recent articles lost fell from 22 of 149 to 1. |
| [metering](metering.md) | Meter every expression, with its price as its limit, and keep terms packed. With a note for cel-go. |
| [the-template-language](the-template-language.md) | Bounds are values, data is read into typed rows, and an incident is dated by what validators find. |
| [thirty-rules](thirty-rules.md) | An independent review wrote 7 of 30 real rules as worded. Letting an official site come before the press made it 27. |
| [first-day](first-day.md) | An independent review ran an insurer's day. No private claim could be read, but a stranger's public one could get into the books. |
| [contracts](contracts.md) | Templates are typed CEL whose cost is bounded before it runs. Forgive a model's style, and never guess. |
| [extraction](extraction.md) | Extract a page in one pass with no tree, fence it off in the prompt, and call models over HTTP/2. |
| [faults-of-models](faults-of-models.md) | A reply counts only if the model had the whole prompt and ended by itself. `doctor` sets an exam of 80 pages. |
| [fitting-a-provider](fitting-a-provider.md) | A validator learns its provider's context, timeout and slots, and a failed probe loses no reply. Slow models went from no answers to all. |
| [style-sheets](style-sheets.md) | Keep a sheet for as long as its headers allow, and charge a page with its own sheets one turn. An appeal fetches them afresh. |
| [one-payment](one-payment.md) | Settle each answer once, by a pure function with a built-in limit. Nothing is replayed or owed. |
| [moves](moves.md) | A policy gets a new template or sources as a new edition, and keeps its paid incidents. 5,000 move in 2 to 3 s. |
| [authors](authors.md) | A bare template name is always version 1. `try` runs stubs that read the author's real pages. |
| [books](books.md) | A row says how a policy should be, and the books work out the amendment or renewal. A back-test settles with the code that pays. |
| [audits](audits.md) | A sealed period proves that a month is complete. A timesheet counts only the seats that did not agree. |
| [api](api.md) | No reply is older than its request, and an ended question holds only what its proof covers. |
| [access](access.md) | A token is a key on the log, and reads are signed, so that no node holds a secret that opens another. |
| [stages-of-a-block](stages-of-a-block.md) | Proposers do not wait across regions, a failed first round takes one wave of votes, and consensus no longer copies a block. |
| [statements](statements.md) | Keep free text with a few validators, and only its salted hash on the log. Erase by overwriting. Whoever holds a text copies it to a keeper that lacks it. |
| [sharing](sharing.md) | Being named on a policy puts nothing in an application's lists. Workers and the agenda are shared among applications by time. |
| [events](events.md) | Number events by the log, and deliver webhooks in a lane for each contract: 30,000 in 25 s. |
| [refusals](refusals.md) | A refusal cannot be proved, so want it from more nodes than could lie, and ask last those who were shown wrong. |
| [applications](applications.md) | Seal each result's number, so that a stream cannot skip. Streams and webhooks are cursors, not queues. |
| [claims-desk](claims-desk.md) | The sentence of why comes from trying the award, and not from reading it. The browser checks proofs with the SDK's own verifier. |
| [python-sdk](python-sdk.md) | A blocking client with a thread for each attempt. What is proved is an object, and what is not is a dictionary. |
| [explorer](explorer.md) | Plain modules on the public API. An export is verified by making it again. |
| [one meaning](one-meaning.md) | Every signed body passes one strict reader, for about 0.3 µs a claim. An old one-off with two meanings shows neither. |

## Speed

| page | decision |
|---|---|
| [cost-of-the-fixes](cost-of-the-fixes.md) | Keep every fix for correctness. At 40 real validators they add 3.8 s to the peak's p99, a tenth to its pages and seats, and 18% to its CPU. Seven scenarios miss limits at 400 simulated validators. The last fixes are not measured. |
| [What the fixes of rules 4 cost](cost-of-rules-4.md) | 0.2 s of the p99 wait, and 9% of the CPU |
| [slow-machines](slow-machines.md) | A late validator is drawn last at once, but keeps its seats. The budget was right: the machines were full. |
| [closing-the-loop](closing-the-loop.md) | A slow block gathers more bytes, and no rig on one machine could show that. Two now do, and the lab reports the loop's gain. |
| [revealing-ahead](revealing-ahead.md) | A seat reveals when a decided block shows enough commitments, without waiting for its hall. Revealing on a proposal would let a copier gain. |
| [spreading-ahead](spreading-ahead.md) | The next proposer streams entries before its block is made. It waits for responses only while the hall is light, and one that has stopped is soon passed over. |
| [a-door-for-the-log](a-door-for-the-log.md) | Nodes refuse a share of new questions while steps are both long and full, and so a surge ends more of them. |
| [a-budget-of-seats](a-budget-of-seats.md) | Seats are called from a budget that follows the validators' stated speed. It replaced the rules for strain. |
| [short-of-processors](short-of-processors.md) | At 400 real validators the second design does not hold the peak. Waiting for stragglers, and having fewer hearings under way, only delayed the fall. |
| [first-design-measured](first-design-measured.md) | Every run of the first design, which had ballots on a leader's proposal. |
| [bottlenecks](bottlenecks.md) | What stood between us and 400 real validators, in the order found, and what is left. |
| [distance](distance.md) | On a rig with long round trips, old and new code are equally quick. A longer wait for proposers gained 3%, and was removed. |
| [busy-contracts](busy-contracts.md) | Finer rungs save seats, which go to the questions that will wait long anyway. Reading ahead of an appeal gained nothing. |
| [scaling](scaling.md) | A plan for five times the load: applying the log gives way first, and contracts can be split over several logs. |
| [cost-of-a-contract](cost-of-a-contract.md) | Run expressions as closures that give up to CEL, keep rankings by the order of their sums, and read requests a block ahead. |
| [idle-policies](idle-policies.md) | Keep every policy on the shelf, behind a filter, and only the counters of recent ones in a checkpoint. |
| [bundles](bundles.md) | Sign a tree over a batch's requests, and prune it to the rows that an entry carries. Times the SDKs and webhooks. |
| [bundling-single-asks](bundling-single-asks.md) | The SDKs bundle asks that come within 10 ms of each other. A busy client's take a third of the bytes, and the lab's gain nothing. |
| [batches-in-bits](batches-in-bits.md) | Pack a batch's numbers in bits, and its texts in a fixed code. A question takes a fifth fewer bytes of log, for 2 µs. |
| [signatures-in-lanes](signatures-in-lanes.md) | Check groups of signatures in vector registers. That takes a third off with AVX2, and nearly two thirds with AVX-512 IFMA. |
| [keeping-for-less](keeping-for-less.md) | What a question costs outside the kernel, by cause. Its CPU fell by a sixth, where the aim was a half. Entering questions in the register on demand loses. |
| [less-garbage](less-garbage.md) | Code in huge pages saves a twentieth of a validator's CPU, and the runtime's monitor took more than any profile showed. Less garbage gained little, and a profile-guided build nothing. |
| [node-cpu](node-cpu.md) | Check signatures in groups, and do all that can be done while a block is voted on. Huge pages gained nothing. |
| [cost-of-a-block](cost-of-a-block.md) | The 15 cores were a fault of the benchmark. Remember awards, sites and lately asked contracts; a block under hearings still takes 1.4 cores on a busy machine. |
| [catching-up](catching-up.md) | Replay only the hall, from a checkpoint that follows the log's bytes. About 15 s after a 20 s outage, not the 10 that we wanted. |
| [log-bytes](log-bytes.md) | Leave field names off the log, and commitments and salts at 128 bits. The floor is about 890 bytes, so 800 is out of reach. |
| [measuring-at-400](measuring-at-400.md) | The last release held 500 questions a second among 400. The simulator shows that once it charges for bytes, and runs the whole peak in minutes. |
| [oracle](oracle.md) | Hold a rewritten hall to the old one's digests, block by block, on recorded logs. |
| [cost-of-the-lab](cost-of-the-lab.md) | Draw watched policies from their numbers, and check each payer's claims where they arrive. The world costs 0.58 of what it did. |
| [site-rates](site-rates.md) | A site grants a higher rate in its robots.txt, under the operator's ceiling. |
| [cost-of-a-page](cost-of-a-page.md) | Run patterns as automata, tokenise in place, and read pages and replies in bursts. A page costs 0.6 of what it did. |
| [desk-cpu](desk-cpu.md) | Stop tuning fetches and model calls: they were a tenth of a core, not the third that we believed. |
| [cheaper-pages](cheaper-pages.md) | A real page takes half the time, with the same text out. Style sheets were half of it. The lab's small pages gained little. |
| [seat-work](seat-work.md) | Half of the rise in fetches is appeals that read early, and stays. The same bytes are parsed once, and a small page takes a sixth less. |

## Testing and attacking it

| page | decision |
|---|---|
| [world](world.md) | Truth is a hash of the seed and an incident's names. Lists each place where the scenario format had to be interpreted. |
| [simulator](simulator.md) | Run the real hall and judges a block at a time, so that one seed gives one run on any number of cores. |
| [checker](checker.md) | Keep only the first and last sight of each status, and split the work by question, so that a full-size run need not be gathered. |
| [full-disk](full-disk.md) | Full disks halted the log and broke no answer. The checker had read records of different moments, and now reads them as of one. |
| [attacking-the-hall](attacking-the-hall.md) | A split that liars could have made gets another leader, and a lost vote in a large ballot counts less toward benching. |
| [floods-of-appeals](floods-of-appeals.md) | A block that is half full of new appeals closes no window. Copies of one flood at every node needed two more rules. |
| [loading-a-book](loading-a-book.md) | Check every policy by a route that cannot write, and say what a failed load made. |
| [hostile-input](hostile-input.md) | Price every request by rule, and charge whoever chose to cause the work. |
| [swarm](swarm.md) | Random scenarios gave questions a lifetime, and let the hall itself refuse them under overload. A million frauds paid nothing. |
| [wrong-answers](wrong-answers.md) | A page that gives the model orders cannot help a payout, and a number at the edge of the tolerance goes back for another leader. |
| [independent-check](independent-check.md) | Hold the documents' promises against a record of plain HTTP clients, with checks written apart from the system. |
| [promises-under-faults](promises-under-faults.md) | An independent review held the promises against a record of clients while real validators failed, and checked the fault tests that changed. Four are weaker. |
| [changed-tests](changed-tests.md) | A second reader checked the tests that changed under rules 5. Two changes were undone, and four tests were made stricter. |
| [outside-checks](outside-checks.md) | Keep the list of promises and its outside checker in the repository. Lists each run, and the bug behind each row that broke. |
| [outside-check-of-rules-5](outside-check-of-rules-5.md) | The outside check learned the new features, loss of power and the archive. It found a panic, a stall and a small leak, which are mended. |
| [quicker-checks](quicker-checks.md) | Run the checks side by side, but keep the largest sets of clusters apart. |
| [a-steady-ci](a-steady-ci.md) | Run tests that wait in virtual time, give real processes their own cores, and take seeds from the tree. |
| [ci-on-eight-cores](ci-on-eight-cores.md) | Run more checks side by side, and leave the long tests to a large machine. |
| [rules-3-measured](rules-3-measured.md) | The simpler rules leave the wait as it was, for 2% more pages and 6% more CPU. Names the oracle for a new hall. |
| [peak-at-400](peak-at-400.md) | The runs of the rewritten hall and log on 400 real validators, and what gave way in each. |
| [where-the-time-goes](where-the-time-goes.md) | The peak on 400 real validators beside its limit: each phase, its long tail, and how the machines spent their time. |
| [an-unheard-appeal](an-unheard-appeal.md) | A sure answer outlives an appeal only if that appeal bore it out, so no outage has a corrected answer paid. |
| [holding-for-a-link](holding-for-a-link.md) | Count an appeal without a link that is down, keep that count, and try again for three days. |
| [what-a-policy-remembers](what-a-policy-remembers.md) | A remembered article that says nothing is judged by its text, and not by guesses from its votes. Old articles go to an archive, and a bounty's claim has a last review. |
| [vague-reports](vague-reports.md) | A report with no day proves a span that ends at its page's last change. Vague sites are weighed both as meaning the dated event and as meaning another. |
| [vague-stubs](vague-stubs.md) | Each stub site is as vague as it likes about each incident. A claim must be settled if most sites prove it, and the checkers pay by one sum. |
| [a-sure-beginning](a-sure-beginning.md) | A count that pays waits until its incident's beginning is sure too. Matching by ranges would let one liar deny a claim. |
| [a-false-quorum](a-false-quorum.md) | No check of passages stops whoever writes on two sites of three. The swarm now excuses those claims alone, and not their worlds. |
| [benching-the-honest](benching-the-honest.md) | A dissent that a model family shares weighs a twelfth, and marks fade while a validator is away. |
| [steering-for-less](steering-for-less.md) | One passage a hearing, a split that is read only twice, raced comparisons, and calls that wait for stalled seats. |
| [the-tail-of-machines](the-tail-of-machines.md) | The simulator has machines that lose time to their hosts. No threshold of steering shortened the p99 among them, and more spare seats made it worse. |
| [seats-in-the-story](seats-in-the-story.md) | In a story the models are full. Cancel the calls that nobody needs, keep spare seats, and read moving pages again in place of outvoting them. |
| [the-slowest-percent](the-slowest-percent.md) | Hints start a payout's count and a text's hearing early. Spare seats and third sites go where the waits are longest. |
| [drawing-appeals-ahead](drawing-appeals-ahead.md) | An appeal is drawn from a seal that exists already, and its seats read while it is on its way to the log. What is left of the slowest 1%. |
| [two-false-alarms](two-false-alarms.md) | The wrong answers and the results out of order, under overload, were mistakes of the grader and of the sharded checker. |
| [second-review](second-review.md) | A second reading of the protocol against its promises: the holes that it found, their fixes, and what is left. |
| [third-review](third-review.md) | An independent review of the faster protocol and of the tests that changed with it. Liars could wear a claim out; no wrong answer was found. |
| [one-party-attacks](one-party-attacks.md) | An independent review as one application, one site and one validator. Three calls killed every node, and one feed faked a quorum. |
| [attacking-hearings](attacking-hearings.md) | An independent review of hearings. Scattered answers, a dragged median and replayed health reports broke promises 7 and 8, and a leader could have an incident paid twice. |
| [an-operator-from-the-guide](an-operator-from-the-guide.md) | An independent review founded, backed up, restored, upgraded and recovered a network from the guide. A recovery from backups alone lost results without a word. |
| [a-new-user](a-new-user.md) | A language model tried a new user's jobs from the documents alone. None needed a script, but several messages misled it. |
| [documents-for-a-newcomer](documents-for-a-newcomer.md) | Give each kind of reader a short path, and test the pages on readers who have nothing else. Budgets of words had made riddles. |
| [testing-the-evidence](testing-the-evidence.md) | An independent test of pages, feeds and model servers. Boards that scripts fill were silent, and a market settled on missing candles. |
| [accounting](accounting.md) | What became of each fault that a review of 249af7a7 listed: fixed, open, a limit, or not examined. |
| [release-drills](release-drills.md) | Before the release of rules 5, we repeated the upgrade with the old SDKs, 183 scripts of earlier bugs, and the trials with real pages. None found a regression. |
| [timing-the-features](timing-the-features.md) | Each feature is timed through each interface, on 100 and on 100,000 policies. Retrying 4,242 claims took a minute, and now takes 9 s. |
| [set-aside](set-aside.md) | Features and speed work wait in one commit, while only bugs are mended. Which of their fixes came back. |
| [one-offs](one-offs.md) | A question with no template has a contract to itself, which follows from its args and goes when it ends. Its quotes are sealed. |
| [adjusters](adjusters.md) | A ruling is one more loss in the ledger. It takes all the time that its claim could have had, so a wrong date cannot have a loss paid twice. |
| [hurricane tracks](tracks.md) | Validators agree on a storm's track once, and each policy measures from its own place. |
| [transcripts](transcripts.md) | The log has 16 bytes for the pages behind a payout, and four validators keep the rest. A model's name is sealed once, and not with each vote. |
| [restored halls](restored-halls.md) | Each cache has an owner, and a second hall that remembers nothing follows the first in stories, random lives and the swarm. |
| [retries](retries.md) | A retry is an ordinary claim under a key that names the old one. The ledger pays it once, and the hall keeps nothing for it. |
| [two ends of a span](two-ends-of-a-span.md) | A loss that is dated by a running day is valued up to its report, and takes up the whole day. So a later report of its hour is not paid again. |
| [dates in watches](dates-in-watches.md) | A claim that the network opens keeps the date at which it fell due, and a watch takes a last look when cover ends. |
