# DESK11: a sign-in gave up at the first 503

**Found by** the desk's browser tests, which failed once on a loaded machine.

**How it showed.** The dialog said "This node cannot be sure", and stayed so after the node had become sure.

**Cause.** A node cannot accept a token until it has heard from its peers, who may know that it was revoked. If they stall for some seconds it says 503, as it must. Every page asks again by itself, but the sign-in asked only once.

**Fix.** It shows the reason and asks again each second, until the dialog is closed or the token is edited.

**Test.** `TestASignInOutlastsAStallOfTheNodesPeers`, in a browser, with three of four nodes paused.

**The same in other forms.** On starved cores the log stalled for up to 16 s, and `anAppealKeepsTheFocusInThePage` failed: the appeal was filed, and the focus never came back to the page. That is what a form does after a 503, though the reply itself was not recorded.
A claim or an appeal is now sent again unchanged, for half a minute (`anAppealThatGets503IsSentAgain`). After that, or with no reply, its form says as before that to send it again is safe.
