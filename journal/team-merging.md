# A team is a set of changes, and a removal beats whatever did not see it

**Problem.** A team had one manager, and the list with the latest stamp won. It could not be changed once she was revoked. With two managers that
rule brings people back: one removes Chen, the other edits anything a moment later, and Chen is on the winning list. The model finds that in two changes.

| Option | Why not |
| --- | --- |
| The latest whole list wins | Brings people back, and needed special cases for restores, new phones and disownings. |
| A counter for each name, odd for in | Needs no history. But a stale manager who removes and re-adds someone passes a removal that she never saw, and a newcomer cannot tell who made the signer a manager. |
| Lists made at the same time are intersected | A founder's new phone is concurrent with every list there has been, so its team would be empty. Additions made at the same time are all lost. |
| **Signed changes that name their parents** | Built. The history grows by a signature a change, is capped, and shows former members to new ones. |

Only the first and the last were run. `protocol/team/list.go` has the rule.

**What no rule can know.** A dismissed manager can date a change before her dismissal, and it then looks like an honest one made at the same time. What it
gives never counts. What it takes has to, or an honest removal would be undone. So the rest is decided by who is listened to: nobody outside the team, and for a revoked key's
changes only a manager. A manager who gets those from a member takes back what they gave, which makes all agree again.

**Forgotten additions.** `team set` after a restore must drop whom the lost store had added. That was a stored mark, which twice came back out of a backup. It is now a signed
cutoff that only cancels the same manager's unseen additions, so it cannot bring anyone back. It is no removal, though: someone whom another manager also added stays.

**The history was at first not compacted,** since no simple rule is safe. [A cut in two steps](bugs/an-old-team-can-add-nobody.md) came later.

| Rule | Why not |
| --- | --- |
| Drop an addition and the removal that followed it | A restored manager's copy of the addition, or one made at the same time, then brings that member back. |
| A manager signs a whole list in place of the history | What she gave counts only if whoever dismissed her had seen it. A dismissal that comes later voids the list, and the history to fall back on is gone. If the list stands instead, a dismissed manager can sign any. |
| All managers sign it | One lost phone blocks it, and a newcomer still needs the history to know who they were. |

**The model** (`testkit/model/teams`) runs the shipped rule, and judges it by its own record of who had seen what. It has three devices and four names.

| World | States |
| --- | ---: |
| 3 changes and a restore | 12,610,088 |
| 2 changes, a restore, and a revoked key's thief who has two other phones | 1,095,964 |

**What was found.**

- The model: a manager whose addition a cutoff had cancelled left the team when she was merely demoted. An appointment now gives membership by itself.
- The simulation: a removed manager who had removed the others believed no farewell from them, so members send one too. A thief's appointee could not be
  removed, because no change had added her. A restored manager never learned that her lost store had ended the team, so a removed device keeps the change that removed it, and shows it.
- Fresh seeds: a first list waits for the relays' word on its signers, and a farewell overtook it. One sender's news now keeps its order.

**Cost.** Removing one of 1,000 at 256 kbit/s takes 522 kB up and 201 kB down, and 19 s. The whole list as one blob took 477 and 442 kB, and 28 s. The guess that a small change would
spare the manager's uplink was wrong, since each letter has the signature and the card. The gain is each member's, who gets one small letter and not 15 kB.
Leaving the card out would save about 140 kB, but the sender's present card does not prove a change that waited through a disowning.

## Cuts stay, and no team gets a successor

Cuts had about a dozen bugs, three of them still open in 4.0.0. The proposal was to stop cutting: at the limit, a manager founds a successor with the same list, and ends the old team.
Its steps were played one by one on the programs of 4.0.0, which must keep working beside any later release. No code was written for it.

| Successor | What a member's phone of 4.0.0 did |
| --- | --- |
| `south 2@hq` for `south@hq` | It took the new team. `send --team south` exited with 1, so every script and habit that names the team breaks. |
| `north@amina` for `north@hq` | It showed an invitation. `send --team north` exited with 1 as ambiguous, and `--team north@hq` as removed. |

A team of 1,000 that is renamed from a staff list reaches 2 MiB within 140 changes, so this would not be rare. The manual tells scripts to check `team_id`, and they would then ignore true posts.
A successor also needs every other manager's answer first, so one lost phone would stop all additions. And it would delete little: managers on 4.0.0 go on cutting, so every phone must still read a cut, and repeat what it has missed.

So the three bugs were mended in place: [a late removal](bugs/a-late-removal-loses-to-an-appointment.md), [a farewell](bugs/a-cut-dropped-a-farewell.md) and [an old manager's addition](bugs/old-phones-miss-an-old-managers-addition-after-a-cut.md).
The random tests had reached cuts only with constants changed by hand. `team.Hastened` now lets one of them cut after every few changes.
A list that the code of 4.0.0 has cut twice is kept in `protocol/team/testdata`.

**What stays for phones of 3.0.0.** They are no longer supported, but nothing in their mail tells them from 4.0.0, so they cannot be refused. Three clauses were looked at, and all stay.

| Clause | Without it |
| --- | --- |
| `latestOut` | Its comment named 3.0.0, but today's phones need it too. With it taken out, a member who was restored from before her removal never learned of that (`TestAFarewellAfterACutNamesNobodyWhoCameLater`). |
| `Readmitting` | A post from such a phone [exits with 0, and misses a member](bugs/old-phone-stays-out-after-a-cut.md). |
| The farewell beside a withdrawal | Such a phone would keep a removed founder's list, and post by it. This was only read. |

## Details that `docs/teams.md` gave until 5.0.0

A device stores each change before it acknowledges it. One that comes ahead of what it follows, or that cannot
be checked without the relays, waits on disk.

| what happened | what follows |
| --- | --- |
| A device was restored. | It asks the managers and a few members for the current list. A post, `team add`, `team set` and `team end` wait up to 20 s for their answer, and are refused without one. No other list counts as an answer, nor does that of a phone that could not read its mail at the relays, or of a restored one that has had no answer itself. Run `team accept` to go on with the newest list that the device has been given. On the chat page, touch "Use this list" under the post that was refused. |
| A phone was replaced. | It gets the list once a manager's phone has heard from it, within about two minutes of the next post, or at once if a manager adds that person again. A manager stays a manager. If that list is from a restored phone that has had no answer, it does as a restored one does. |
| A restored manager accepts her old list and runs `team set`, or the founder's new phone runs it before it has a list. | That also drops the members whom she had added, and whom her phone has forgotten. If she is no longer a manager, the command adds nobody, and her phone then says so. If an older removal later takes out someone whom the founder has listed, her phone shows that addition as a change in doubt. |
| A manager's phone was revoked. | The removals that it had saved stand. If it had added someone without the other managers hearing of it, the first of their phones to find out removes that person. |

### Long histories

After 4,000 changes, or 2 MiB, a manager's device lists all the members in one change, and names the changes that it has seen. Another 500
changes or 256 KiB later, every device drops what came before it. A change that it had not seen is signed again:

- Any manager's phone repeats a removal, even of someone who has been made a manager meanwhile. Those whom she has added by then stay.
- The signer's own phone repeats an addition, an appointment or a display name. Until it has, the other managers see a change in doubt.
  So does she, if her phone cannot tell whether that person has been removed since.
