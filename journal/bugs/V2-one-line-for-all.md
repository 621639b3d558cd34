# V2: new questions, or a neighbour's dead sites, kept parked claims from ever ending

**Found by** two independent reviews, one of overload and one of payments, waiting and restarts.

Also Y2. One application asked 60 questions a second about sites that hang. Another's clear claims were still parked after ten minutes, with a patience of two. With no
fault at all, 600 questions a second kept older ones parked for as long as they came.

**Cause.** All applications shared one room for hearings and one line. The room that a block freed was taken by that block's new hearings, before any that was parked.

**Fix.** The waiting was designed again (`steering/turns.go`, `kernel/shelf_lines.go`, and [Turns](../../docs/PROTOCOL.md#turns)). Each application has a line of its own, and may always have an equal share of the room.
A new hearing does not pass an older one of its application that is due: it joins the line, and gives its turn to the oldest. A line with room moves in every block.

**Tests.** `TestNewQuestionsTakeAllTheRoomFromParkedOnes` and `TestSitesThatHangDelayOnlyTheirOwnApplication`, in `internal/hall`, and `TestOneApplicationsHangingSitesDoNotStopAnother` on four real validators.

**Cost.** While one application has all the room and another takes up its share, there are up to half as many hearings again as `most_live`; with k applications, up to 1 + 1/2 + … + 1/k times as many.
Each parked hearing has two rows in its line, for one.
