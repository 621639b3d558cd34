# KNOWN69: the default appeal window was too short to use

**Found by** a reading of the documents.

**How it showed.** It was 5 s, which the guide itself called too short for a person. That is also less than the margin against censors.

**Cause.** A founding took the lab's settings.

**Fix.** A founding has two hours, unless it says otherwise.

**Test.** `TestANewNetworkLeavesAPersonTimeToAppeal`.

**Cost.** On such a network, a claim is final after two hours, and stays open for as long.
