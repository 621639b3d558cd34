# PAY20: a policy whose params are null could not be amended

Found while mending PAY16.

**How it showed.** An amendment with params got "send a JSON object of those that change", though it had sent one.

**Cause.** `merge` refused `null` on either side. The stored side had been taken as the defaults.

**Fix.** The stored side counts as an empty object. The same function names the edition when a claim is asked again, so that now takes null args too.

**Test.** `TestAPolicyWhoseParamsAreNullCanBeAmended`.
