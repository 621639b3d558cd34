# PLUG1: a move made a watch pay against its own finding

**Found** by a tester of the clients and connectors, on four real validators.

**How it showed.** A policy paid if a ship had not arrived by a deadline. The watch found the arrival, the row rolled off the feed, and the policy was moved to a template with other wording. At the deadline the watch had 1,000 paid.

**Cause.** A finding belongs to a subject. The move gave the policy another subject, which had only ever seen silence. Unwatching the policy and watching it again did the same.

**Fix.** A policy with a deadline keeps the last report when its schedule changes. That bars the claim on silence until there is a later report, or the policy asks about something else. See [dates in watches and sweeps](../dates-in-watches.md).

**Cost.** One row on the shelf for such a policy. If only its addresses name the ship, a move to another ship is taken for a change of sources, and the claim at the deadline must be made by hand. A move with `replace` avoids that. Findings that earlier moves lost are not brought back.

**Test.** `TestAReportOutlastsAMoveAndANewWatch`, in `internal/hall`.
