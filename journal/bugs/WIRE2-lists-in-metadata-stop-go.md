# WIRE2: lists in claims' metadata stopped the Go SDK's stream and lists

**Found.** A tester of the clients found it. After 80 claims with 500 readings each in their metadata, every honest page had "too many values".

**Cause.** The bound on a reply's items left out four of the ten members that are kept as text.

**Fix.** It leaves out all ten. The test finds them in the source, so a new one cannot be overlooked.

**Cost.** Nothing.

**Test.** `TestListsInAnApplicationsOwnJSONCountForNothing` in `client`.
