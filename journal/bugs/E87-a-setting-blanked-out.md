# E87: a word in an operator's cookie was blanked out of the evidence, and a true claim was denied

**Found by** an independent tester of the clients and connectors, on real nodes.

**How it showed.** Validators sent `Cookie: session=KEY; region=Singapore` to three hosts, which all reported a closure at Singapore. The rows then said "redacted", and the claim was final with nothing paid.
With a header that names the host, which some APIs require, every link in its feed was rewritten.

**Cause.** Every word of eight characters in any header or parameter was taken for a key, and replaced in a page that then counted as read.

**Fix.** Only a sure key is replaced: one whose name says so, or that is long and looks random. The host's own name and a cookie's name are no secrets. Any other value may be a weak key or a word of the evidence,
so a page or a redirect that has it is unavailable, and the node warns of the setting at its start. The new setting `not_secret` lists those that hold no key.

**Test.** `TestASettingIsNeverBlankedOutOfTheEvidence`.

**Cost.** A host that echoes a plain parameter, such as `units=imperial`, is unavailable until the operator lists it. An identifier that looks random, or whose name is a key's, is still replaced unless it is listed.

**What the fix broke,** as an independent tester showed on real nodes. A header such as `Cache-Control` voided claims if a page's script had its value, and nothing told the operator why. A key that was a cookie's name was echoed into the record,
and a weak key in a redirect's path reached the model once it was escaped. More headers are now known to be ordinary, only what a page says is checked unless a selector reads it, and both keys are caught: `TestOnlyWhatAPageSaysIsHeldAgainstASettingInDoubt`.
