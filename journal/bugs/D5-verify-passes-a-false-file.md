# D5: `verify` exited 0 for a file whose `paid` was false

**Found by** an independent review of the API and the SDKs.

**How it showed.** For `"paid":9000000,"PAID":100` it checked the 100, while jq, Python and JavaScript read 9,000,000. An undecided question could pass
as final in the same way, and so could a forged export with any true receipt in it.

**Cause.** Go reads names in any case, lets the last win, and passes over those that it does not know. Beside a receipt, the rest of a file was hardly looked at.

**Fix.** A file is read as one kind of reply: an export, a question, a template or a bare receipt. A repeated or unknown member, at any depth, is refused.
A question must have the arguments, metadata, links and statement's hash of its receipt, and an open one no payment and no other status than pending or accepted.
A template must have the name and the source that its receipt binds.

An accepted answer can have no proof. So a true receipt beside one exits with 7, and a receipt beside a pending question with no answer still exits with 0.

**Test.** `TestVerifyRefusesAFileThatSaysSomethingFalse`, with fourteen more cases.

**Cost.** A script that verifies the reply to an appeal now sees 7. A member that a later version adds needs that version's `verify`.

**Left.** Beside a receipt, a pending question's owner, times and counts, and a template's description, are still one node's word. The command prints only what is proved.
