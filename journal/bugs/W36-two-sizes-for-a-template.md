# W36: a template of the size that the API states was refused

**Found by** a comparison of the documents.

**Cause.** A request could hold a template of 64 KiB, as API.md says. The parser took 32 KiB.

**Fix.** It takes 64 KiB. The limits on expressions and their steps are the same.

**Test.** `TestATemplateOfTheSizeThatTheAPIStatesIsTaken`.

**Cost.** The slowest template that we could write, of lists nested 28 deep, now takes 2.8 s to refuse, where it took 1.4 s. That is within its price of 3.3 s, so an application gets no more of the nodes' time, though its burst may end 1.6 s later.
