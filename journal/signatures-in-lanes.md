# Signatures in eight lanes

## The problem

Every node checks every request's signature and every batch's, and some 530 consensus votes a block. In groups they cost 10 µs each under one key, and 20 µs under 400 keys.
That was a tenth of a question's CPU, and the largest fixed cost of a block. Nearly half is the square root that decompresses each signature's point, and the rest is one long sum of points.

Bundles would spare most of the requests' signatures, but [only for busy clients](bundling-single-asks.md). Sending each point's other coordinate would spare the root, at 32 bytes, which are worth more than the root.

## What was done

A root is 251 squarings in a row, and the roots of different signatures are independent. So they can be taken eight at a time in a processor's vector registers, and so can the sum.
Package `lanes` has three operations on the field in assembly, once for AVX-512 IFMA and once for AVX2. The curve's formulas and the sum are Go, and serve both.

These are µs of CPU for a signature, in groups of 256. The programs of each pair of columns ran at once on one busy core.

| | 256 keys, AVX2 | with IFMA | one key, AVX2 | with IFMA |
|---|---|---|---|---|
| the library | 20.1 | | 12.7 | |
| roots in the lanes; the sum by the library, or under IFMA by tables of multiples | 15.8 | 9.4 | 9.6 | 4.7 |
| **roots and buckets in the lanes** | **13.1** | **7.3** | **8.1** | **4.5** |

**The sum needs no buckets in memory.** Each lane takes one column of digits, sorts the points by those, and keeps one running sum from the largest digit down. The sums that it has at the end
of each digit add up to the column's. That takes one addition for each bucket, where the usual method takes two, and nothing is scattered. Each key is also kept shifted by 127 bits, so that all factors are short.

**Why it is safe.** A group that fails is checked again by the library, one signature at a time. So a fault in the lanes cannot refuse a genuine signature, though it could pass a forgery. The tests hold the field to big numbers at the edges of
its limbs, and the roots and sums to the library, on both kinds of instructions. Points of small order and encodings that are not canonical are among their cases.

**The price.** A key that is new to a node costs about 20 µs more under AVX2, by arithmetic, and a few hundred lines of assembly must be kept. A processor with neither kind of instructions uses the library, as before.

**A large block's requests were partly checked inside the hall.** Only 8,192 were checked ahead, and each of the rest took 36 µs while validators waited. That made a slow block slower. The bound is now what a full block holds.

## What failed, and wrong guesses

- **We built for the processor that we had.** The first version needed IFMA, and the machines of the large runs lack it. It would have gained nothing there.
- **We expected four times, and got under three.** The roofline was for a core to itself, and two threads share one multiplier.
- **Weights of 79 secret bits** in place of 127 from a hash took a twelfth off the library's sum, which is 0.4 µs. That is too little for a package that would no longer be pure.
- **Handing the lanes' points to the library** needed a cast to its private type. It went when the lanes could sum under AVX2.

None of this has been timed on the AMD processors of the large runs.
