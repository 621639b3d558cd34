# H15: liars dragged the median and forged a split

**Found by** an independent review of the kernel.

**How it showed.** Honest answers were 51, 53 and 55 hours, and all paid. Liars gave 90, which put the median at 55. One claim in a hundred ended as a split among 400 validators.

**Cause.** A count was taken around the best supported answer only once everyone had been called. A split can come at 208 seats.

**Fix.** A split, too, must hold around the answer that the most seats agree with.

**Tests.** `TestLiarsDragTheMedianAndForgeASplit`, `TestACountIsNotSplitAroundADraggedMedian`, and a planted fault.

**Cost.** A count that splits compares each two of its answers once.
