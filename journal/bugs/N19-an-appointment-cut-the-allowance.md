# N19: to appoint an application an administrator cut its allowance of appeals

**Found by** an independent tester of the operator's tools.


**How it showed.** An application that was enrolled with an allowance of a million had 60 once `--admin` named it. Nothing said so, and its appeals would then be refused.

**Cause.** An appointment carries the allowance of a new administrator, and replaced the whole of what was enrolled.

**Fix.** An application keeps the larger allowance, unless the settings had one for it and now give another.

**Test.** `TestAnApplicationThatIsAppointedKeepsItsAllowance`, in `internal/accounts`.

**Cost.** An appointment can no longer lower an allowance.
