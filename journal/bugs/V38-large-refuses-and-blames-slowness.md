# V38: at 400 validators, `large` refuses questions, and ends some as too slow with no fault

**Found by** a simulation of the scenario `large` among 400, at `ac80d70a`.

**How it shows.** `tallyhall-lab sim --scenario scenarios/large.yaml --seed 5531 --validators 400` takes eleven minutes and 26 GB. Of 1,200,558 questions it refused 5.1%, where the limit is none, and it read 8.2 pages for each against 8.

And 21 questions broke promise 8. They ended undetermined because "the models or the sources were too slow", though no fault was staged. In the examples that the report keeps, opinion was about even, and some 80 validators had not answered.
No clear claim was undetermined, no answer was wrong, and nothing was paid twice.

**Cause.** It was not traced, and no fix was tried. The refusals are new with the fixes of this series: `fb83952` has none in the scenario's first six seconds. [More seats](H57-more-limits-on-speed.md) for each question would fill the models' queues.

**Test.** `TestAMillionPoliciesAreNotRefusedAmong400`, in `internal/lab/sim`, plays those six seconds, and is expected to fail. No test shows the 21: neither that run nor one of ten seconds among 100 has any.
