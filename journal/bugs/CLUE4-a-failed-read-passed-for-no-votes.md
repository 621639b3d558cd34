# CLUE4: one failed read made `restore` delete a `signed` that showed votes

**Found by** a review of the code, and then shown by a tester.

**How it showed.** With one read of `signed` failing, `restore` deleted the file and exited with 0.

**Cause.** Six functions each read that file, and each dropped the error. A failed read then looked like a key that had never voted, and that knew of no recovery.

**Fix.** `order.ReadMark` is the one reader. It tells a missing or damaged file from a read that failed, and every caller returns that error.

**Cost.** Nothing, but that a command fails while the file cannot be read.

**Test.** `TestARestoreKeepsAMarkThatItCannotRead`.
