# V7: in `patient`, acknowledgements took a minute and a half

**Found by** a run of the scenario `patient` on 40 real validators.

On 40 real validators, once tens of thousands of questions were open, new ones waited 91 s to be acknowledged. The lab's own process used about eight cores.

**Cause.** It was the lab's clients. Each held a socket and signed a read every 3 s, all through a window of five minutes. That is 60,000 sockets, where the process may have 20,000.
At six validators the same clients kept up with 9,000 questions open, which is as many for each node. With only 1,500 sockets allowed, their acknowledgements fell 5 s behind.

**Fix.** In a window of over 30 s, a client rests until the window is nearly over, and the question ahead of it has ended (`lab/bench/dockets.go`). The scenario is as it was.

**Shown by** a run at 40, stopped after 285 s. With 37,000 open, the lab had 4,000 sockets and had used a third of a core. With 57,000 open, acknowledgements were about 7 s behind, on a machine with a load of over 100.
No run has gone to its end, so the scenario's limits are not yet shown to hold, and no test covers the clients' waking.

**Cost.** Such runs make far fewer reads of open questions.
