# A check of the record, with every excuse traced

The checker of the load (`cases/lib/record3_check.py`) excuses some losses and repeats as `LIMIT`. An independent check ran all faults on five fresh seeds, and looked for the cause of each such line.

```sh
FAULTS=all SEED=52103 cases/load-and-trace    # at d209c8f9; 52104 to 52107 ran at 86c00075
```

The load is unchanged, except that each phone is backed up when it is new and just before it is lost. At rest, each new phone runs `recover` with those backups.
A seed fixes the dice, but not the timing, so a run does not replay. The five had 12,208 messages and 318 faults.

## Was a key left?

**No saved text was lost once the backups were used.** Without `recover`, 53 messages would have reached no phone, of which 42 had been shown as `saved`.
The backup from the day of enrolment opened every one, and no recovery left anything unopened. So the earlier load's "saved mail is lost: its recipient was replaced"
means that a backup was never used. That load printed it three times on seeds 52101 and 52102.

**Saved files can still be lost with their key left.** That did not happen in these five runs. It happened eight times on seed 52302, whose phones put off large files:
[a lost phone had taken the text and not the file](bugs/lost-phones-awaited-file-vanishes-untold.md).

## The LIMIT lines

| Line | Cases | Cause |
| --- | ---: | --- |
| `saved` went back to `queued` | 460 | The recipient had a new phone, or one end had damage. All 308 known texts arrived. The other 152 are teams' lists, roll calls' notes or calls that got no answer, which were checked only through the final lists and tables. |
| Mail came `late` | 48 | `recover` brought 46. Two running copies of a sender wrote the other 2. |
| Mail came again to a later folder | 10 | In 6 the first folder ended within 1.5 s of taking it. In 4 it had a thin link, or was being revoked. |
| A timed message was never read | 14 | 13 were never saved, and their sender was destroyed, so the line misnames them. 1 had been acknowledged. |
| Mail was lost to damage | 9 | 8 were a sender's own copy of a text or file. 1 had been received, so no relay had it any more. |
| An `unsure` gap | 6 | Each time, mail for the lost phone had not come by then. |
| A roll call's answer was lost | 2 | The caller's lost phone had acknowledged it, and the answering phone was lost too. Neither row was `safe`. |
| A restored folder had an older roster | 1 | It was restored into an empty folder, and caught up. |
| Two copies' mail came in another order | 1 | **A bug:** [the earlier text had no mark](bugs/copys-offline-text-comes-unmarked.md). |

Seed 52107 also had the only `BROKEN` line of the five: [a row was `safe` on an overtaken answer](bugs/copy-vouches-for-an-overtaken-safe.md).

Two shorter runs followed at 0a726649, and lost no saved mail. In seed 52108 a restored phone sent three cancelled texts, which were cancelled as their phones were cut off or awaited adoption.
In seed 52109 a new phone reported an `unsure` gap for a sender whose mail had all been delivered. That is not traced.

## The upgrade from 3.0.0

`UPGRADE=1` upgrades a loaded network one relay at a time, then the desk, and then the devices, managers first. Mail, files, three teams and roll calls go on meanwhile.

| Seed | `FAULTS` | Messages | Result |
| --- | --- | ---: | --- |
| 52201 | `courier,sleepers` | 3,704 | Nothing was broken. |
| 52202 | `ordinary,phones` | 3,079 | No saved mail was lost. A replaced phone's `safe` did not end a `help`, as the manual says. One letter did not open in a recovery, probably a long text that was never saved. The rig left one phone on 3.0.0, and has been mended. |
| 52203 | `ordinary,restore,commands` | 4,797 | No saved mail was lost. A phone that was restored under 3.0.0 sent a cancelled text. The rig ends `inbox --follow` at the upgrade, which the checker reports. |
| 52204 | `ordinary,disks` | 4,177 | Nothing was broken. |

In all four, every member ended with the same members and managers for each team.

## Moves

`cases/moves-in-a-row` changes the roster every few seconds, and destroys each relay as soon as it is called safe. No sender keeps its copy. On seeds 1 to 5 no saved text or file was lost
or repeated, and no revoked phone was served. Seed 2 led to [a forgotten hand-over](bugs/second-evacuation-forgets-the-first.md).
