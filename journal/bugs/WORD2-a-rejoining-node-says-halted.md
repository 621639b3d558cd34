# WORD2: a rejoining node said that the log had halted

**How it showed.** A node with an empty disk took minutes to fetch a snapshot from a healthy network. Meanwhile it told its operator that the log had halted, and pointed to `tallyhall recover`.

**Cause.** It took its own lack of new blocks for the network's.

**Fix.** A node that needs a snapshot says so, and says nothing of a halt until it has one.

**Test.** `TestANodeThatIsRejoiningDoesNotSayThatTheLogHasHalted`.
