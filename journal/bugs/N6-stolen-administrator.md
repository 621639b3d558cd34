# N6: replacing a stolen administrator's key did not shut the thief out

**Found by** an independent review of keys and seals.

**How it showed.** If the robbed administrator had been enrolled by another, `--admin` deposed none of those that the thief had enrolled. And an administrator that was dropped, and appointed again with its first key, got back the thief's keys in place of that one.

**Cause.** Only the validators' old list was searched for revoked keys, and an account kept its keys if the one named was that of its enrolment.

**Fix.** A name that enters the list gets the key named and no other. If an administrator loses any key by that, all that were not appointed are deposed.
A change that names the very key that an appointed administrator has would do nothing, so it is refused when it is proposed.

**Tests.** `TestANewKeyForAnAdministratorDeposesTheThiefs`, `TestAnAdministratorThatIsAppointedAgainHasOnlyTheKeyNamed` and `TestAnAdministratorCannotBeGivenTheKeyThatItHas`.

**Cost.** Appointing an enrolled administrator also deposes the other enrolled ones.

## Ways round it

Independent reviews found them.

- The new key can be read in the change's folder. A thief added it to the robbed account and revoked all the others, so the change took no key away, and deposed nobody.
  If the change named the key of the enrolment, a thief needed only to revoke the one that it had stolen.
  An enrolled administrator's keys no longer matter: to appoint it deposes the others (`TestAThiefCannotForestallTheNewKeyOfAnAdministrator`, `TestAThiefCannotForestallAnAppointmentByRevokingItself`).
- `--drop-admin` with `--admin` and the same key passed the refusal, and revoked nothing. One change may no longer do both to one name (`TestAnAdministratorCannotBeGivenTheKeyThatItHas`).
