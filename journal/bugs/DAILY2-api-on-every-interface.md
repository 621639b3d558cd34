# DAILY2: with no `api` in its settings, a node served plain HTTP on every interface

**Found.** A tester of daily operations found it, by deleting the key from `settings.json`.

**Cause.** The defaults of `api` and `slots` were only those of `init`'s flags, and to `net.Listen` an empty address means every interface.

**Fix.** Both are applied wherever the settings are loaded. For each other documented setting, zero already stood for the default.

**Cost.** Nothing.

**Test.** `TestSettingsThatAreLeftOutHaveTheirDefaults` in `internal/node/home`.
