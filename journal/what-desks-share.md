# What desks share through the relays

**The problem.** A desk's ledger was called a cache, but it alone knew everyone's duty addresses, the directory's name, whose each duty device is, and the staff's ids.
An independent test of the desk restored a backup, synced one changed name, and sent that person's calls for help to a closed address. Six more of its finds had the same cause.

A device is given only its newest nameplate, and only the device can open it. So no desk can read what another has said, and each plate has to say everything.

## Duty addresses and the directory

| Option | Verdict |
| --- | --- |
| A desk that meets a newer plate leaves the profile out of its own | A device that was off, or is restored, gets only the plate without it. Newcomers still get the old addresses. |
| Such a desk refuses until `duty` is run there | It meets no plate for a newcomer, so it cannot know that it is behind. It is kept only for ledgers of 5.0.0. |
| The desk guesses what a plate says, by sealing each pair of addresses again | It works only under the same key, and only if the display name is guessed too. |
| The settings are records on one name, read from that name's cell | Nobody could join while that cell is down. |
| **The same, with a serial, so that every relay keeps them** | Chosen. A command reads them from the owners that it asks anyway: one more name in each request, and no further round trip. Relays of 5.0.0 keep them as they are. |

Relays can read these, so they learn which duty address rings first, and the directory's name. Traffic showed both already.
A person's own addresses (`duty --for`) may say where she works, so relays get only the date on which they were set. A desk with an older date signs no plate for her.
A desk believes only the settings of enrollers in the operator's own roster. Otherwise it would sign a root thief's addresses with a true key.

A first version read the register and then changed the setting. A device that joined between the two kept the old addresses.
Now `duty` writes and then reads who has a device, and an enrolment stores the card and then reads the settings. `TestADeviceThatJoinsWhileDutyAddressesChangeGetsTheNewOnes` tries each moment.

A desk that is unsure of a display name used to give a new phone no plate, and so no help button. It now signs an empty name dated 1970, which withdraws none.

## Whose a duty device is

| Option | Verdict |
| --- | --- |
| `adopt --from` copies the ledger's rows | It does nothing for a second desk, or for a backup that is older than the device. |
| A mark on the seat | Revoking one person would have to read every duty address. |
| A mark that is encrypted for the enrollers | They have only signing keys, and a later enroller could not read it. |
| **A mark on her own name** | Chosen. The read that revokes her finds it. Her keepers learn that this name is a dispatcher's. |

After a disowning the backup's marks are signed again. So are void ones for a seat that is nobody else's: a thief's can only have that seat revoked with the wrong person, which the command shows.

## Which devices she has

`Desk.People` reads all eight slots, each from its own owners. Asking only her first name's owners would be cheaper, but a relay of 5.0.0 does not keep the other cells' cards.
With four cells and one down, 87% of people have some slot there. So a silent slot counts as a doubt only if no lower one is unused, since a true desk fills the lowest. That leaves 25%.
For those, `revoke` ends all that it can see, fails, and leaves an order that `republish` finishes.

## Nameplates when an enroller goes

Signing a plate's record again is not enough, since the plate has its enroller's signature inside. `adopt` now signs new plates. Where it cannot, it leaves the old record unsigned,
so relays say that the enroller cannot be dropped, and `publish` refuses without needing a key or a new frame.

## An export in doubt

One unclear row used to stop every revocation. Now the plan shrinks to the leavers whom the desk knows under that id and that name, and whom no bad row mentions.
The preview exits with 0 if there is such a plan, so that a script which stops at a failure still revokes them. `--apply` then exits with 1.

The new doubts stop only `sync` and `leavers`. A roll call must not refuse its list over a blank status.

## What status can know

`status` runs from a timer, with no key, and relays list a name's records only for an enroller. So it can only show records that it has.
With the flag `OnDuty`, owners hold back a duty card that has lost its name. They say nothing of other cards, since a seized phone has its colleagues'.
A device that another desk added stays unknown, so the warning sends the operator to `duty`, which has the key and reads them all.

A desk also has to tell whether another has told a device of new settings, and cannot open the nameplate.

| Option | Verdict |
| --- | --- |
| Compare the plate's date with the setting's | A desk whose clock is ahead would give a false all-clear. |
| Each enroller marks that it has told all its own | Copies of one desk cannot be told apart. |
| The plate's record has the settings' serial | Two desks can sign different values under one serial, and serials start again after a disowning. |
| **It has a digest of their values** | Chosen. It takes five bytes, and relays have those values anyway. It says nothing of her own addresses. |

## What cannot be known

An id that goes to a newcomer with the very same name gives an export that is equal to the last, field for field. No reader of it can tell the two apart.
A directory's device that is restored has lost its counts with its store, and nothing else has them. Each restore, which only its operator can make, gives a person 50 more searches.
