# READ2: 86.5W is read as 86.5 east

A tester of the reader found it. A storm at `86.5W` paid a policy in the Bay of Bengal.

**Cause.** Data went through the forgiving reader of replies, for which degrees were no unit.

**Fix.** In data, S and W are signs under degrees, and other letters are refused. In a reply they are refused, and the model is asked again.

**Test.** `TestACellIsExactlyAsDeclared`.
