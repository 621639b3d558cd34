# Less garbage, and what no profile shows

## The problem

Among 400 real validators, each used 1.03 cores at the peak, and the aim was 0.6. In their profiles the collector took 7 to 11%, its write barriers 2 to 5%, and allocating 7 to 8%.
A validator allocated 120 to 140 MB and 600,000 objects a second. It held 550 MB on average, and 900 MB late in the story. This page is about memory, the runtime and the operating system.

## What the stalls were

The reports showed some validator at 2 cores, with blocks that took 1 to 3 s to apply, in nearly every five seconds. There are three causes.

| what | how often | how long | how we know |
|---|---|---|---|
| The scenario stops a validator, which then catches up | 2% of them, always | 5 s | It is in the scenario, and the report gives the worst of 400. We did not match each case |
| A collection, during which the node runs at about half speed | every 6 to 9 s | about 1 s | reckoned from the profiles and the rate of allocation |
| A checkpoint is copied, on every node at once | every 30 to 40 s | 0.3 s, and then 1.5 s of other CPU | the profiles, and a step in the median validator's cores |

Page faults were no cause. A validator had 21,000 in all, and 1.9 of its 2.05 GB were in huge pages. Neither were compactions or the limit on memory.

## How it was measured

The machine was busy, and one run differed from the next by a tenth. So **one network of ten real validators ran `peak`, with five of them on each build.** Each has about the same work, and all suffer the same neighbours.
We read their processor time over 30 s, and then ran again with the halves exchanged. Identical builds agree to about 1% in this way. Such a validator uses 0.22 cores, and has a full share of pages and model calls, but few questions.

The changes to the replica were measured with `BenchmarkQuestion` on one log of `peak` among 400, side by side, six times. Its roots were the same with both builds.

## What each change gained

| change | measured | by itself |
|---|---|---|
| **The program's code and constants lie in huge pages** | real validators, CPU | **0.953, 0.950** |
| **The runtime's monitor may oversleep by 1 ms** | the same | 0.946, 0.996 |
| | that thread alone, by turns | 14.5 ms a second became 7.3, and 2,160 wakings 740 |
| The runtime's tables, and other well-used memory, lie in huge pages | real validators, CPU | 0.993, 0.980 |
| | one collection of a full-size replica, nine times by turns | 388 ms became 370. With no huge pages at all it takes 454 |
| A node without a profiler samples no allocations | the profile at 400 | 0.4% was spent on that |
| A block's commitments and reveals lie in memory that later blocks use again | bytes that a replica allocates | 11% fewer |
| Copies of a signature are found by its first bytes | the same | 0.9% fewer |
| A decoded policy is two objects and not five, and the shelf keeps small values beside their keys | live objects of a replica | 1.21 million became 1.09 |
| | one collection, as the median of nine | 436, 449, 349 ms became 416, 396, 350 |
| A checkpoint is copied on every core, and its hearings are encoded without a copy | the hall's wait, on shared cores | 62, 47, 56 ms became 38, 80, 56, which shows nothing |
| **The last four together** | a replica's CPU | 0.97 to 1.00, with a median of 0.99 |
| | its bytes for each question | 23,100 became 20,400 |

The benchmark understates the last four, since it allocates half as much as a validator, and collects far less often. By the profiles at 400, each 1% of a validator's bytes costs it 0.24% of its CPU.
So 2,700 bytes of about 50,000 should be worth 1.3%. That is reckoned.

**Code in huge pages was the surprise.** A trial on the replica alone had found no gain. But a validator runs through 35 MB of code, most of it cold: one request to its API takes a millisecond.
Finding a small page is dear in a virtual machine. `MADV_COLLAPSE` needs Linux 6.1, and for a program's file it needs a kernel and a file system that can. Where it fails, nothing changes.

**The monitor is in no profile.** It is a thread of Go's runtime that takes a processor from a goroutine which is stuck in a system call. After each such find it wakes every 20 µs for a while, and a node syncs files all the time.
Only a process with `CAP_SYS_NICE` may give another thread more slack. The lab's validators have that, and do it themselves. Our systemd unit has root do it once, as the node starts, so the node gains no privilege.
We ran that command on an unprivileged node, and had systemd verify the unit, but no systemd has started it. **A container without that capability does not get this gain.**
A slack of 3 ms halved the thread's time again, but a blocked processor would then wait as much longer.

**Old blocks and records leave the page cache.** At 400, writing a file took 2.9 ms for each megabyte, and on our own machine 0.35. Those machines were new, so each page of the cache was touched for the first time,
which [costs about 3 ms a megabyte](cost-of-a-page.md#the-heap). A node now frees what lies over 32 MB behind in its records, or 64 files behind in its log, and the next write gets those pages.
On a machine whose pages have all been used, that costs 0.04 ms a megabyte, and gains nothing but room.

## What failed, and wrong guesses

- **A profile-guided build,** from the profiles at 400, took 1.01 of the CPU in both runs, and made 29% more allocations. An earlier trial had the same result.
- **That the runtime breaks up the heap's huge pages** as it gives memory back. It does, but only a twentieth of them, so we leave those to the kernel.
- **That the collector mostly waits for the page tables of its own metadata.** Huge pages for that gained only 5% of a collection. It waits for the mark bits themselves, once for each pointer.
- **Collapsing pages that are only an eighth used** gave 1.09 and 0.98, so the bar stays at seven eighths.
- **`mincore`** is the plain way to ask which pages are in use. But systemd's `@system-service` filter, which our unit has, does not list it, and would end the node. So it reads `/proc/self/pagemap`.

## Options that were not built

| way | why not |
|---|---|
| a heap of 1,900 MiB, for a sixth fewer collections | The worst validator of a busy run already took 2.4 of its 2.5 GB |
| stop the hall while the collector marks, so that no barrier is paid | It saves about 3%, and the hall would lose as much time as now |
| keep Pebble's memory outside the heap | It has no pointers, so the collector does not scan it, and the limit is on all memory |
| spread a checkpoint's encoding over its allowed time | It saves no CPU, and the median validator's response was no slower in the seconds that had one |
| write a checkpoint as it is encoded, and never hold it | about 0.7%, for a second way to save one |
| use the memory of notices and frozen hearings again | about 0.4% each, and many readers keep them |

## Where it stands

**The aim of 0.6 cores is out of reach by memory management.** All of it was a quarter of a validator. No place allocates enough to be worth over 0.5% any more, outside the log.
The same is true of the books, the register and the encoding of results: no function there takes over 0.5%, and most of that is waiting for memory or for code.
