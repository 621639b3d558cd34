# Late appeals filled the blocks

**How we knew.** On 400 real validators, blocks grew to 4 MB while the seats a second stood still. We decoded some, and weighed them by kind of record.

| height | votes, kB | passages | requests | appeals | of those, seen already in the blocks that we had |
|---|---|---|---|---|---|
| 130 | 453 | 149 | 142 | 105 | 26 |
| 177 | 1,888 | 319 | 1,152 | 1,128 | 933 |
| 214 | 1,359 | 133 | 1,923 | 8,369 | 8,282 |

**The cause,** read from the code. A client believes a refusal only from a third of the network, which is 134 nodes. Each of them carried the appeal to the log, in case it was itself behind and the window still open.
So one late appeal became 134 copies, those slowed the log, and more appeals were late.

| option | why, or why not |
|---|---|
| believe fewer nodes | liars could then talk a party out of its appeal |
| catch up first, and carry only what the hall would take | a node that is a block behind would cost a timely appeal a step of its window |
| **carry no appeal whose refusal is final** | Chosen. No lag can explain a question that has ended, or a refusal that the books have noted. The node still hears back from the log before it answers, by a nonce that all its callers share |

In a test with two nodes, copies fell from 2 to 1 while the question was open, and to 0 once it had ended.

**Left.** A late appeal still takes 134 calls. A timely one goes to another node each second until its receipt comes, so it is carried a few times.
