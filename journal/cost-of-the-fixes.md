# What the fixes cost

Independent reviews found many [bugs](bugs/README.md), and we kept each fix whatever it cost. At the peak, with 40 real validators, the fixes together
add **about a second to the p99 wait (7%), a tenth to the pages and seats, 5% to the CPU and 12% to the memory.** Nothing was tuned to win that back.

## How it was measured

We ran `fb83952`, from before the fixes, and `c813332` in turn, three times each, on one machine of 32 cores that ran nothing else. The seed had not been used before.
In a checkout of each:

```sh
go build -o build/ ./cmd/...
build/tallyhall-lab bench --scenario scenarios/peak.yaml --validators 40 --seed 8501 --report peak.json
```

A run has 27,040 questions, of which 287 are frauds, and takes under three minutes. There was no warm-up, and no run is left out.

## The figures

Each is the median of three, with the range.

| | before, `fb83952` | after, `c813332` | change |
|---|---|---|---|
| wait p50, s | 8.27 (8.26 to 8.33) | 8.45 (8.40 to 8.46) | +2% |
| wait p99, s | 14.66 (14.63 to 14.73) | 15.64 (15.34 to 15.71) | +7% |
| the story's p99, s | 21.5 (19.1 to 21.5) | 17.3 (16.7 to 17.3) | −19% |
| pages read a question | 32.2 (32.2 to 32.3) | 35.5 (35.5 to 35.6) | +10% |
| seats a question | 12.12 (12.08 to 12.12) | 13.29 (13.27 to 13.30) | +10% |
| tokens a question | 16,277 (16,262 to 16,285) | 18,850 (18,784 to 18,867) | +16% |
| bytes of log a question | 1,807 (1,804 to 1,815) | 1,954 (1,951 to 1,954) | +8% |
| cores a validator | 0.507 (0.504 to 0.522) | 0.535 (0.533 to 0.536) | +5% |
| most memory of a validator, MB | 657 (635 to 658) | 732 (711 to 733) | +12% |
| clear claims undetermined | 0.11% (0.10 to 0.11) | 0 in all | |
| contested claims undetermined | 4.7% (4.2 to 4.9) | 3.7% (3.6 to 3.8) | |
| refused, and wrong | 0 in all | 0 in all | |
| violations, and cheaters paid | 0 in all | 0 in all | |
| limits missed | none | none | |

Wherever the figures differ, the two ranges do not overlap. Of the wait's phases, hearings that were read again grew most, from 0.01 s to 0.08 s in the mean.
We did not measure the fixes one by one, so this does not say which of them costs what.

## What this does not show

- **The peak at 400 real validators [is missed](short-of-processors.md), and has not been run again.** It fell short of processors, and the fixes take more of them. Nor was 200 run again.
- **The benchmark's clients take one node's word for reads** (`TakeOneWord`), since the checker judges each node's replies. They still check every proof.
  An SDK otherwise asks over a third of its nodes before it believes an open status, and that load is not in these figures.
- Some fixes came after `c813332`, and are not measured. They include a sync of each block before it is read, and a wait for the articles of an answer that pays nothing.
- It is one scenario and one seed, with stubs for models and pages. The ranges show how runs differ, and not how seeds do: the story's p99 and the undetermined claims may be better on this seed alone.
- The validators, the world and the load shared the machine, which was 77 to 79% busy before the fixes, and 80 to 81% after.
