# An operator, from the guide

**Problem.** Those who wrote [the operators' guide](../docs/OPERATING.md) knew the code. An independent review followed it as four
operators, and later five, each with its own directory on one machine, with stub models. During the restores, the upgrade and the first two
recoveries, a client opened a policy and a claim every second.

## What was tried

| step | what happened |
|---|---|
| found a network, and settle a claim | The commands worked as written. |
| back up a running node, kill it, delete its directory, and restore it | It caught up, and was ready within a second. |
| delete another's `data/` | It rejoined in about a second. |
| change `appeal_window` by signatures | The epoch began with no restart. |
| restart each node with a build that knows rules 2, and switch to them | No claim failed. A node restored with the old build halted and said why, and caught up with the new one. |
| kill all four, and restore three from old backups | The log halted, the status said what to do, and `recover` restarted it. |
| the same with backups of the keys alone, and one operator away | `recover --without` restarted it. All 76 of the client's claims were then final, and paid, on all four nodes. |
| add a fifth validator, and then restore a backup from before that | `change join` gave the restored node its new share. |
| lose every directory, and restore all five from backups | **`recover` said "Recovered", and gave up 38 blocks without a word.** |

The network was minutes old, so its log was never pruned, and no node needed a snapshot. The second build was the same code with a higher
version of the rules. TLS, the systemd unit and the image were not tried.

## What tripped, and what was fixed

- **A recovery from backups alone looked whole.** The command learned of lost blocks from the file `signed`, which no backup holds. With
  none left it saw no loss, and went on from block 779 of 817, though claims had been paid in between. It now needs one validator that remembers its
  last vote, or else `--accept-loss`.
- **`doctor` found nothing wrong with a halted node,** and the guide sends an operator there first. It now asks a running node for its
  status, and passes on the reason and the next step.
- **`recover --without 0` said that it was waiting for validator 0.** It no longer does, and it stops if too many are left out, where it
  would have waited for ever.
- **Two messages told the operator to hand in a change that had long begun.** Neither command can know, and now neither claims to.
- **The guide gave no way to rehearse without a model.** The review had to copy settings from a dev cluster. It now has a section on that.
- **The guide left out** that `restore` needs the passphrase, where the status is, that the default appeal window is only 5 seconds, and which of two heights to excuse after a loss.

## What is left

- One witness is enough for `recover`. If the only `signed` that is left is from a node that had been off for a long time, later blocks
  can still be given up without a warning.
- `recover` names validators by number, where the other commands use their names.
- `change join` asks the operator to check each new key, even when the change has none.
