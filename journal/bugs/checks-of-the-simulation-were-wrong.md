# Checks of the simulation failed a device that was right

**Who found it.** The seeds below. None is a fault of the product.

| Seed | What happened | What the check now does |
| --- | --- | --- |
| `Harsh` 34001197 at eaff3a64 | A second relay answered the greeting on a link that the device had given up, and kept open only for rosters. So mail was rightly marked `may_repeat`. | It counts an answer once the device has a path to that relay (`TestAGreetingThatIsAnsweredOnAnAbandonedLinkLeavesMailMarked`). |
| `Harsh` 41000716 at 832e7d78 | A copy of a phone answered for a file just as its whole cell lost power, and was then destroyed. So the message was rightly not `delivered`. | `leavesFileToCopy` takes an answer that reached no relay's disk for one that was not given. |
| `Random` 42000366 at 93be3169 | A recovered message showed a file as `lost` at once, since the lost phone had fetched it. | `gaveUpFile` accepts that for a file that the recovered phone had answered for. |
| `Random` 43002680 at 06d7d760 | A store was emptied just after it had taken a protected letter, and before its user was told. It had erased the key, and so rightly refused the letter and reported a gap. | `Empty` also notes the messages that are on disk and not yet shown. |
| `Fickle` 43000276 and 43001434 at 06d7d760 | A liar of another cell showed a device its own acks, and that passed for the answer to a greeting. So mail was rightly marked `may_repeat`. | `isGreetedBy` counts only the device's home relays. |
