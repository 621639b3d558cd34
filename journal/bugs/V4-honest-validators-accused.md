# V4: the sealed reason named honest validators as withholding

**Found by** an independent review of overload.

When liars withheld and a count fell short, the reason listed every seat without a vote, even those known to be down or without a model.

**Cause.** The kernel wrote the list from the hearing alone, and ignored what steering had seen.

**Fix.** Steering tells the kernel which seats stayed silent through their last chance, while on the log and with no queue (`Kernel.Accuse`). The reason names those of them that have no vote.

**Test.** `TestOnlyThoseWhoWithheldAreNamed`, in `internal/hall`.

**Cost.** A liar that pretends to be down is no longer named.
