# ST-57: validators that shared a cold directory could lose records

**Found by** an independent tester of the operator's tools, as a lead. A test proved it.

**How it showed.** One validator began a file while another wrote its own. The other gave that unfinished file its name, and dropped its records.

**Cause.** All wrote to `records.new`.

**Fix.** The unfinished file is named for the network and the validator. With [ST-56](ST-56-cold-files-of-another-history.md), finished files have the same name only if they have the same records.

**Test.** `TestValidatorsMayShareAColdDirectory`.

**Cost.** None.
