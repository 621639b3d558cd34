# Attacking the hall

The hall's tests were written by someone who had not written the hall. The attacks are in `internal/hall/attack_*_test.go`,
with a third of the validators colluding. No attack got a false claim paid under the ladder. Three got something else.

**A forged split ended honest claims.** Honest readings vary by an hour. A lying leader proposes the edge of the tolerance,
and the other liars join the honest seats that cannot endorse it. A question survived two such splits, and three lying
leaders in a row come once in 27: at 400 validators, 7 of 200 honest claims ended undetermined. The first guess was that
liars were passing for a deep division within a sample. Closing that hole was right, and changed nothing: still 7. Letting a
shallow split on a proposal that pays use all the question's rounds loses 0 of 200. Allowing six splits, and three once
the question has a position and holds others up, loses 1. Each further split is a wide ballot for a question on which
honest readings really scatter; `survivesSplit` holds the choice, which `close-calls.md` later tightened.

**A little censorship did the same, every time.** Liars dissent, and keep one honest validator in five off the log for
30 s. Neither side reaches 60%, and the liars were over three eighths *of the votes cast*, which counted as a deep
division: 100 of 100 claims ended undetermined at 100 validators. Counting against all seats left 84, since a lying
leader's proposal then splits the other way, with only liars agreeing. Now a count on which liars could be one whole
side gets another leader, and 0 of 100 are lost. Such a stalemate still burns rounds, so censorship that lasts long
enough ends a claim undetermined.

**An honest model family was benched.** A quarter of 40 validators differ from the rest on some questions. The table has
their benchings in ten runs of five minutes.

| they differ on | questions a second | count marks | at least 8 marks a review | and weigh them by ballot size |
|---|---|---|---|---|
| 1 in 5 | 2 | 84 | 26 | 0 |
| 1 in 5 | 8 | 8 | 2 | 0 |
| 1 in 10 | 2 | 46 | 2 | 0 |
| 1 in 10 | 8 | 3 | 0 | 0 |

Small samples were only part of it. The questions on which a family differs are the ones that call everyone, so they made
up far more of its record than of the questions. The first version of the test passed by the luck of its seals; it failed
under an unrelated change, made on purpose to see whether the tests would notice.

**Not fixed.** With 13 liars among 40 who always dissent, the last rung needs 24 of 26 honest seats. When those slip 2% of
the time, 25 of 960 honest claims ended undetermined (measured before the changes above). None ended wrong.
