# D53: in Python, a node that served an empty stream did not take back its refusal

**Found by** someone whom the record does not name.

**How it showed.** In a test, two nodes of four each refused a stream once, at different times, and served it in between with nothing to say. The stream ended with that refusal.

**Cause.** The Python SDK took a refusal back at a node's first line, where the other two do at its status. A real node soon sends an `id` line, so it took a turn that ended before that.

**Fix.** It does so at the status.

**Test.** `test_a_node_that_serves_an_idle_stream_takes_back_its_refusal`.

**Cost.** None.
