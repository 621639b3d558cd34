# D55: in TypeScript, a misspelt limit was no limit

**Found by** an attack on the fix of [D34](D34-refused-by-the-schema.md).

**How it showed.** In an attack on the fix of [D34](D34-refused-by-the-schema.md), `createToken` with `expiresAt` for `expires_at` signed and sent a key that never expires. `setCap` with `dayly` signed a request that removes the cap.
The compiler catches that only in an object that is written out in the call.

**Cause.** The SDK signs only the members that it knows. For a key, the node's schema used to refuse the others, and since D34's fix it does not. For a cap they were never sent.

**Fix.** Both calls throw a `TypeError` for an unknown member, and sign nothing. So does a time that cannot be read. Go has types for these, and Python named arguments.

**Test.** "a key or a cap with a misspelt member is never signed".

**Cost.** None.

**Left.** Whoever signs by hand must still send what it signed, and spell it rightly.

## Found in attacking the fix

A limit that was spelt rightly could still be none. TypeScript signed a cap of `NaN` or `""`, as an unset variable gives, as no cap, and an `expires_at` of `""` as never.
In TypeScript and Python, an expiry at the start of 1970 was signed as 0, which on the log is never. All now throw, and sign nothing.
The tests are "a limit that cannot be read is not signed as no limit" and `test_a_key_that_expired_in_1970_is_not_signed_as_one_that_never_does`.

A second attack found the same in Python: a cap of `None` or `""` removed the cap, and an `expires_at` of `""` was never. Both now raise (`test_a_limit_that_cannot_be_read_is_not_signed_as_no_limit`).
