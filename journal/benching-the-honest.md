# Two ways in which the honest were benched

Benching costs speed and never safety. But an operator who is benched for running a different model will change it, and the network is then less varied.

## An unusual model

A quarter of 40 validators who differ together on one question in five [were benched](promises-under-faults.md#the-fault-tests-that-changed), which the first design avoided. The questions on which they differ
have large hearings, so those make up far more than a fifth of their seats.

Not marking a dissent that its family shares would let liars declare a family of their own, and differ for ever. So such a dissent weighs a twelfth of a mark: a family that always differs still
passes the bar of one in twenty, by arithmetic in about 45 s where it took 8. Liars who are spread over the families seldom make up most of one. `TestAnUnusualModelFamilyIsNotDrivenOut` is back, and
`TestLiarsCannotHideInAFamilyOfTheirOwn` guards the other side. Liars with a family of their own can now differ on about half of their seats unbenched, as all liars could in the first design.

## After an outage

One run of `brownout` on 40 real validators [had 11% of the honest benched](final-runs.md), which is 3 of 27. On that seed exactly three honest validators lose their model for 40 s. The lab
excuses them for a minute more, which is as long as a first spell, so they count only if they are benched after they are back.

We ran that seed again, on one busy machine. The three missed their seats for several seconds before they reported trouble. Two were then drawn last until half a minute after the outage, and one only while it lasted, so
they were close to the bar. That run met its limit, and so **the cause of the first is an inference.** A score stood still while its validator was away, so one that was just short of the bar could pass it with a few
late answers on its return. A score now fades while its validator is away, as fast as it would with a clean record. A liar gains no more by that than by answering honestly.
`TestAnOutageIsNotPunishedWhenItIsOver` benched its victim before.
