# The audit's runs of 2.0.0

## What the audit lacked

We listed the manual's promises again, and held them against [the checker](audit-checker.md). Since `943b655` its checks had only
grown stricter: two excuses for restored ends had gone, and a third was narrowed to what the local API's page says. These promises had no step or no check.

| Promise | Added |
| --- | --- |
| A stand-in is merged, and a cell with two is not safe to burn | `unmount` and `mount`, two checks, and `volumes.toml` |
| A new root, a new enroller or a retired cell needs no device touched | three steps, and `new-keys.toml` |
| One honest relay is enough | `turn_others`, and `one-honest-relay.toml` |
| The first message from a name's new key is marked | a check |
| A deleted message's body and files are gone | each is asked for after the deletion |

It still has no mirror, neighbour, invitation, disowned enroller, passphrase, wrong clock, or folder that runs twice. Volumes are
renamed, not mounted. That deleted mail can't be had with the folder's key is beyond an outside check.

## What the rehearsals found

They ran on loopback, with 17 devices.

| What happened | Cause | Now |
| --- | --- | --- |
| A device that crashed twice took 64 s to find a hidden burn. | [A start counted as word from every relay.](roll.md#a-start-is-not-word-from-anybody) | Mended. The same seed's longest wait is 43 s. |
| The old phone's first message had `key_changed`, and the new one's did not. | The recipient had first met the name by its new card. | Both are marked. |
| After the first mend, `TestAQuickLinkIsBackSoonAfterABlackout` failed. It had done so before on three of six seeds. | Two guests that opened together kept each other from ending the stale dials home. | Mended, and 40 seeds pass. |
| A retired cell never settled. | The audit destroyed a relay just before that roster. The manual then asks for a write-off. | The audit waits. |

## The runs on 9aaec25

All ran at once, each on seven virtual machines of 1 to 4 cores. The first five had the outside faults of `mixed.toml`, the next two those of
`power.toml`, and `overload` its own.

| Scenario | Seed | Sends | Arrived | Saved, and outlived its sender | Longest wait: message, roster | Failed checks |
| --- | --- | ---: | ---: | ---: | --- | --- |
| `mixed` | 212614 | 33,874 | 31,771 | 6,740 | 94 s, 37 s | none |
| `liars` | 399252 | 25,689 | 25,185 | 5,581 | 31 s, 5.2 s | none |
| `lost-cells` | 725795 | 25,619 | 24,413 | 4,268 | 62 s, 23 s | none; 842 messages went with both their sender and a whole cell |
| `new-keys` | 403901 | 26,169 | 24,622 | 5,120 | 131 s, 29 s | 1 of 1,624 positions was used twice |
| `one-honest-relay` | 605549 | 22,200 | 22,160 | 5,054 | 166 s, 174 s | 2 of 202 rosters came late |
| `power` | 356373 | 23,634 | 22,939 | 4,697 | 25 s, 5.1 s | none |
| `volumes` | 819946 | 23,894 | 23,351 | 4,900 | 43 s, 22 s | 1 of 22,682 `saved` named no relays; one `publish` failed |
| `overload` | 299931 | 84,549 | 73,203 | 6,216 | 235 s, 5.1 s | none |

- **The position.** A restored folder makes two stamps as it starts, so it outnumbers a lost folder that made just one after the backup. No relay
  then shows that one. Only a folder that was lost exactly one position past its backup's bound met this. A restore now skips the next bound too.
- **The late rosters** were both at the device on 2 kbit/s, which took 174 and 85 s. The three other thin links took at most 40 s, and
  any other device 51. **This is not mended.** Its first handshake passed in half a second, within the link's burst, and it later had ten dials open at once. So it probably
  took the link for a quick one, and filled it. Power cuts and 3% loss came on top. Without those, ten such devices on loopback took 5 to 41 s, and 7 to 59 s
  without the mend for starts. The 2 kbit/s devices in `mixed` and `new-keys` took up to 37 s, where the last audit's took 6.
- **The `saved`** was of a body of 4,100 bytes, which travels as a blob. One of its owners had been burned, and it was in the inbox already. The manual
  allowed that only for attachments, and now names large bodies too. The checker is unchanged, and would report it again.
- **The `publish`** fell in a power cut of every relay, and rightly failed. The audit's operator now repeats it.

## The runs on 6b4e518

Two networks ran again with their seeds and faults, on fourteen machines.

| Scenario | Seed | Sends | Arrived | Saved, and outlived its sender | Longest wait: message, roster | Failed checks |
| --- | --- | ---: | ---: | ---: | --- | --- |
| `new-keys` | 403901 | 26,180 | 24,546 | 5,039 | 183 s, 62 s | 1 of 660 rosters came late |
| `volumes` | 819946 | 23,893 | 23,317 | 4,891 | 27 s, 6.2 s | 1 of 22,948 `saved` named no relays |
| `one-machine`, loopback | 640327 | 12,640 | 11,649 | 2,392 | 14 s, 5.5 s | none |

No position was used twice. The `saved` was again a large body that had arrived after its owner's burn, and `delivered` followed in 2.5 s.

The late roster was the new root's, at 2 kbit/s with mail and 3% loss, in the spell when one relay of each cell lost 20%. Only one relay lied. The first run had taken
7 s for it. We did not find the cause. **Start here:** run `new-keys` with many such devices, with and without `thin-link.sh`'s burst.
