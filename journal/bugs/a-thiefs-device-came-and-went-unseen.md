# A thief's device could come and go unseen (K55)

**Who found it.** A reading of what still held of K55, which said that a stolen enroller's device gets 14 days of old mail, and that the warning can take a week.

| K55 said | Now |
| --- | --- |
| It gets up to 14 days of old mail. | Ended by [the check](../which-devices.md). A card's date gains nothing (`TestAThiefsSilentSlotGetsNoOldMailAndIsAnnounced`). |
| The warning can take a week. | Each device asks hourly (`TestADeviceFindsASilentSiblingWithinTheHour`). |
| Not listed | The warning was only of devices that still work. A thief who revoked his own while her phone was off, or before she looked, left no sign on it. |

**Fix.** An answer to the question of her devices also lists the last eight keys that have lost a slot of the asker's own. Two relays must give the same list. If one is a key that she never confirmed, her device warns for a week.
A device that joins later takes its first list on trust.

**Cost.** A byte in each answer, and eight for each device that she has lost. She is also warned of a true laptop that was revoked before she had confirmed it.

**What no fix can end.** His device gets her new mail, and what none of hers has taken. When she loses her only phone, the desk's signature is all that brings her next one that same mail, as promise 2 needs, and no key of hers is left to confirm it.
A thief can sign exactly that. To have her phone confirm a further device would only send him that way, and would keep saved mail from her true laptop whenever her phone is dead. So the product tells her, and those who write to her.

**Tests.** `TestSheIsToldOfADeviceThatAThiefHasAddedAndRevokedAgain` and `TestHerOwnFormerDevicesRaiseNoWarning`.
