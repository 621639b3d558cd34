# OPS3: a reboot in mid-upgrade could leave a network that neither release starts

**Found by** a tester of operators' tools. One validator rebooted before its consent, and another dropped out.

**Cause.** After a reboot the validator surveyed its log afresh, so the folder's plan was older than its survey, and it could not endorse that. It found out only after all had closed their directories to the old program.

**Fix.** In a planned stop the first survey stands until the key votes again. That is safe since nobody endorses before over two thirds have ended the old log.
Each operator also makes sure that it can endorse the plan before it consents. A rerun after a reboot gives the recovered mark its witness again.

**Test.** `TestAnUpgradeOutlastsARebootBeforeConsent`.
