# G2: --app was ignored, and another application was changed

**Found by** an independent review of the commands and their guides.

**How it showed.** With an administrator's token in the environment, `app cap --daily 1 --app acme` capped the administrator's own application, and exited with 0.

**The cause.** The Go client let the token's application overwrite the one that it was given. The TypeScript and Python SDKs ignored it in the same way.

**The fix.** All three refuse a token that is not the named application's.

**The test.** `TestAppFlagIsIgnoredAndAnotherApplicationIsChanged`, `TestAClientActsAsTheApplicationThatItIsToldOrNotAtAll`, and one like it in each of the other SDKs.

**What it cost.** A program that gave both, and relied on the token to win, now gets an error.
