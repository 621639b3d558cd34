# N9: a liar made its own share zero, and all signed what could not start

**Found by** an independent review of keys and seals.

**How it showed.** The last dealer chose a true deal by which its own share was zero. No node could start from the genesis. The log refused such a change, and its newcomers could join no other.

**Cause.** The ceremony did not check the public shares, as nodes do.

**Fix.** The round "answer" does not close with such a share, and the error names its holder. Only the holder knows all its pieces, so nobody else can be blamed.

**Tests.** `TestAFoundingThatAllHaveSignedCanStart` and `TestAChangeThatAllHaveSignedCanBegin` assert the refusal, and the second that the newcomer then joins by another change.

**Cost.** The ceremony must begin again without the liar. Each public share is decoded once more.
