# BRIM2: with over 16 queues, a backlog saturates every hall and stops draining

**Open. Found by** a tester at the limits.

**It takes** an ordinary fault, and over 16 lines of waiting claims. An application has up to three lines.

**Steps.** Send 2,000 claims a second to four validators. Take the models down for 75 s, and bring them back.

**Expected.** the backlog drains alike, however many applications share it.

**Got.** with 12 applications the hall was 36% busy, and the backlog shrank by 260 a second. With 32 or 80 it was about 90% busy. The backlog stayed at about 185,000, and clients got 503. It drains once the load stops.

**Cause.** `store/shelf/shelf.go` remembers only 16 stretches of deleted rows (`mostGaps`). `kernel.Resume` scans every line in every block, so with more lines each gap is dropped before its next use.
Each block then passes over every ticket that was lately served. `Shelf.From` took 80% of the hall's time in a profile, against 15%.

**A cure that has not been tried.** keep each line's head, or keep gaps in an ordered map with no small bound. That costs a key for each line.

**Runs.** 2 of 2 on 8 idle cores, at twice the cost. The control passed. The script needs a quiet machine: on a busy one it missed the bug.

**Test.** `scripts/check-bugs BRIM2` is expected to show it.
