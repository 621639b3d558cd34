# D7: one lying node lost a statement that was acknowledged

**How it showed.** A node carried the request, returned its true receipt, and handed the text to nobody. The SDK reported success, and the words were gone.

**Cause.** The receipt proves that the hash is on the log. That the text was kept was one node's word.

**Fix.** The SDKs send a question, an appeal or a row that has a text to over a third of their nodes, and succeed only when so many have acknowledged it. One of those is honest, and has been to the keepers.
Signatures of the keepers were considered. But any validator may stand in for a keeper that is down, so a liar could choose three liars; and to demand the named ones would let one of them block every statement.

**Tests.** `TestAnAcknowledgedStatementIsKept`, and "ask: taken" and "ask all: row taken" in [sdk/lies.json](../../sdk/lies.json).

**Cost.** With four nodes, a request with a text is sent twice, one after the other, and is on the log twice. A client that names 400 nodes sends it 134 times, and repeats are rationed, so such a client
files statements slowly. That was not measured. The benchmark's clients set `TakeOneWord`, and send what they did before.

**Left.** If all the keepers that an owner names lie, they can say that they have a text and drop it. No fix can exist while only the named keepers are to hold it and they are no more than a third.
With three keepers in a large network of which a third lies, that is one owner in 27. A caller with `curl` must send the request to other nodes itself.
