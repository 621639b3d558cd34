# READ29: some servers ignore the limit on a reply

Public reports on Ollama led to it. With `max_tokens: 200`, each reply took 5,000 tokens.

**Cause.** The limit was sent only as `max_completion_tokens`.

**Fix.** Once a reply has passed it, `max_tokens` is sent too, until an error names that. Some models refuse it, so it cannot go to all.

**Test.** `TestAServerThatIgnoresTheLimitIsGivenItsOldName`.

**Cost.** The first calls after a start are not held to the limit on such a server.
