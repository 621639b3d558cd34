# TOOL1: restore refused empty disks at data/store and data/log

**Found by** a tester of upgrades.

**Cause.** Any name in `data/` counted as data, and a database was put in place by one rename.

**Fix.** Each is unpacked on the disk where it is to stay. The mark of the format comes after those.

**Test.** `TestARestoreFillsEmptyDisksOfTheDatabases`.
