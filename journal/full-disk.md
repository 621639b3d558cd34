# A full disk, and two violations that were not

**The problem.** In a run of `peak` (40 validators, seed 9807, at `f7b77ed`) the machine's disk filled by accident. 32 validators
stopped, and the log halted after block 173. Among 1,593 violations were two of promise 3, such as "position 226 was final at height 180,
when position 221 had not ended". Either a node had served a wrong answer, or the checker had.

## What the disks said

We opened copies of all 40 stores, and replayed three validators' logs into empty ones. Two of the three had stopped.

- All 43 hold the same 6,856 results, with the same heights, vote records and seals.
- Positions 221 and 226 both ended at height 180. The other pair, 7 and 8, both ended at 178. Of 6,821 finals, none was out of turn.
- Those blocks came after the run's deadline, when `bench` had restarted the dead and was reading the vote records.

The other violations were missing answers. 32 were the stops, each for lack of space. 1,559 were the acknowledged questions (4,696) less
those that clients had seen end (3,137). None was lost, and no two replies differed.

## The checker was wrong

`bench` read each record once, 256 at a time, and the checker took them all to be of one moment. They are, if nothing is open. Here over 3,000
questions were, so one was read just before its block, and one behind it just after.

The disks cannot rule out a stale reply, since that run did not time those reads. So we repeated it with timed ones: 10 validators, 150
questions a second, and a limit on the size of files put on most of them. Each run halted, as it should.

| seed | violations of order, before | pairs read as open ahead of final | of those, the open one asked after the final came back | violations of order, after |
|---|---|---|---|---|
| 5801 | 54 | 466 | 0 | 0 |
| 5802 | 2 | 39 | 0 | 0 |
| 5803 | 15 | 38 | 0 | 0 |

The options:

- **Excuse an open record that was read too early.** That would also excuse a real violation at that moment.
- **Wait until nothing is open.** A question that never ends would cost the whole time limit, and leave no time to read.
- **Read what has not ended again, until nothing has moved.** A status only grows, so two equal passes show one moment. Chosen: `check.ReadRecords`.
  With nothing open it is one pass, as before. The rules on dockets are unchanged, and each read is now timed, so a stale reply still counts.

Each machine of a sharded run finds a moment of its own, which raised this false alarm [once more](two-false-alarms.md#the-order).

## Filling disks on purpose

A limit on the size of a process's files cuts a write short and fails it, as a full disk does. `TestDisksFillUnderLoad`, in `e2e`, puts one on five
validators of seven under load, starts them once in vain, and then with room. It passed 20 times of 20 on two cores, in 15 to 20 s.

Once, we also gave `tallyhall review` such faults: 10 validators, 100 claims a second, and twelve faults in three minutes, on 5, 8 or all 10 at once. Six were limits
at random sizes, each followed by two starts in vain. The other six took the store's directory away, since otherwise the log always fails first.
All 180 stops had code 1 and said to make room. The network went on each time, all 13,618 acknowledged questions ended, and no check broke.

We found nothing to mend in a validator. Not tried on processes: a disk on which files cannot be created, renamed or synced for lack of space, but for
the accident itself; and one that fills during a change of validators, or while a snapshot is installed.
