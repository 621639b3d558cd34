# K36: a node took bearer tokens over plain HTTP at any address

**Found.** It was a documented limit. A token is a private key, so whoever overheard one could sign with it.

**Cause.** TLS is off until an operator gives a certificate, and nothing looked at how a token had come.

**Fix.** A node answers 401 unless the connection has TLS or came to a loopback address. `behind_tls_proxy` lifts that. We did not trust `X-Forwarded-Proto`, which anyone can send. Nor does the node refuse to start, since the SDKs send no token and are safe to serve.

**Cost.** An operator whose proxy is on another address must add the setting. The first token that a client sends has still travelled in the clear, so the refusal says to revoke it.

**Test.** `TestATokenIsTakenInTheClearOnlyAtLoopback` in `internal/api`, and `TestPlainHTTPBeyondLoopbackIsNoticed` in `internal/node/doctor`.
