# APP3: TypeScript rounded a long integer in an open question

**Found by** a tester of applications.

**How it showed.** Metadata came back with other digits.

**Cause.** Only results were parsed exactly.

**Fix.** So are a question's args, metadata, answer and ranges in every reply, event and webhook.

**Test.** "an open question keeps every digit of its metadata".
