# T2: liars filled every node's memory with challenges

**Found by** an independent review of the register of open questions, before its release.

**How it showed.** A block full of made-up digests of challenges gave a page of 128,000 leaves. By arithmetic, its tree takes 8 MB, and every node keeps 128 pages: up to 1 GB.

**Cause.** A validator's looks were limited in each block, and its challenges were not.

**Fix.** Validators share 16,384 digests a block, and each has at least 32. Among 400 that is 1,280 reads for each node. A read past that gets no proof there, and its client asks another node.

**Tests.** `TestLiarsCannotFillPagesWithChallenges`.
