# Batches in bits, and texts in a code

## The problem

A question took 1,100 bytes of log, and every node receives, stores and decodes all of them. In the simulator's closed loop, a fifth fewer bytes
shortened the waits as much as halving the hall's CPU. So one byte is worth about 0.6 µs of a question's CPU, and that rate decided each trade below.

[An earlier page](log-bytes.md) turned down bits for numbers and any coding of passages, because bytes were not then the bottleneck. They have since become one.

## Where they went

This is a simulated peak among 400, with blocks of 0.25 s. A question had 18.5 commitments, 18 reveals, 1.7 explanations and 0.6 batches.

| bytes a question | before | of which random |
|---|---|---|
| commitments | 415 | 351 |
| reveals, without explanations | about 230 | 144 |
| explanations | about 230, of which wordings 99 and passages 111 | |
| requests | 156 | 68 |
| batches and shares | 68 | 62 |

## What was done

| change | by itself |
|---|---|
| **A batch is plain bytes and a stream of bits.** Hearings are sorted, and given as steps in a code that fits the batch. Token counts and pages read are distances from the batch's median. Flags are bits, and a request leaves out a signer that the last one had | together with the next row, 1,109 → 895 on one log, with the same results |
| **Texts are in a fixed prefix code for English and JSON,** and may refer back to the batch's earlier texts. One that would not shrink stays as it is | |
| **An explanation gives only the words that its vote lacks,** and no longer the numbers and dates again | A wording falls from 59 bytes to 26, on two logs of the same traffic. That is 54 a question as plain text, and 30 once texts are coded |

The simulator's passages are base64 with long runs of one letter, which flatters the references. So we also took the log of seven real validators,
and regrouped it to two requests a batch, as among 400. The lab's pages repeat their phrases more than real ones would, so the middle row is still too good.

| real records, bytes for each request | before | after |
|---|---|---|
| the request | 160 | 123 |
| explanations, before their wordings were cut | 170 | 84 |
| a reveal, without its hearing | 12.3 | 10.2 |

A sentence of ordinary news shrinks to under two thirds with no references at all. Text in another script gains nothing, and loses two bits.

**The price** is 2.2 µs a question more to decode, 3.4 → 5.7. The first decoder took 4 µs more, since it read a number in three calls and appended each character.

**A liar still pays for work in bytes.** A bit could now stand for a record, and twenty bits for twenty characters. So a batch must have some bytes for each record, and a byte for every
two characters, and zeros make up the rest. One rule at the end of the batch replaced the padding of each bundled ask.

**Upgrades** read the entries of data formats 5 and 6 with today's reader. They now have a frozen one, which is tested on an entry that the last release packed.

## Not done

Only the arithmetic of these was tried.

| | would save | why not |
|---|---|---|
| a salt of six bytes | 36 | A vote could be read with 2^47 hashes. That weakens a promise |
| half-aggregating a batch's requests' signatures | about 32 | The hall alone knows the keys, so one revoked key would spoil its neighbours. A refusal's proof also names the signature |
| votes of eight bytes, by giving times in minutes | 37 | Old records keep votes in today's form, so there would be two |
| a dictionary of usual words | 20 or so | We would have filled it from the lab's pages |
| token counts from only a few seats | 15 | It makes a question's count of tokens rougher |
