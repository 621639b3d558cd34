# KNOWN59: a byte-order mark broke the settings, and the TypeScript SDK did not install from git

**Found by** a trial as a new user.

**How it showed.** A `settings.json` that Notepad had saved gave "invalid character". `npm install` of the repository's git URL found no package.

**Cause.** Go's JSON reader takes no mark. npm reads only the `package.json` at a repository's root.

**Fix.** The mark is dropped from settings, cards, files of policies and of args, and what `verify` is given. Signed documents keep their exact bytes. The root has a `package.json` that builds the SDK.

**Tests.** `TestSettingsMayBeginWithAByteOrderMark`, and a row of `TestVerifyChecksWhatEventsPrints`. `scripts/check-typescript` holds the two packages' descriptions together.
