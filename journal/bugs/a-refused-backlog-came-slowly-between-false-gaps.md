# A backlog that had been refused came slowly, with a false gap before most messages

**Found** by `Harsh` 12100121, just after forward secrecy was turned on. A phone had lost its keys, and a restored sender had sealed the same 700 messages twice.
Two minutes after all faults had healed, 414 had come, between some 200 `unsure` gaps. Nothing was lost. The rules for refusals had been made for one garbled letter, and not for chains of them.

| Cause | Fix | Test |
| --- | --- | --- |
| The second letter of one chain waited for the other chain's sealing of the first. That waited for all earlier letters, so both stood for 55 s. | A letter that does not open is refused once the very letter that it names has been. | `TestTwoChainsThatDoNotOpenDoNotWaitForEachOther` |
| The same could happen to sound letters behind a refused one. | A letter does not wait for earlier ones that wait for its own message. | `TestAMessageThatIsSealedAgainLaterDoesNotWaitForThoseThatNameIt` |
| Once the sender had sealed again, old and new letters came in pairs. Each old one was refused with a gap. | No gap is reported if the sound letter is at hand, or the letter before is refused and still missing. A protected letter that follows an unprotected message waits two retry timeouts for it. | `TestABacklogThatItsPhoneCannotOpenComesSoonAndLeavesOneGap` |
| Each refusal voided the owners' lists for every letter, and a list that was used up was renewed for one letter at a time. Each cost a round trip. | Only sound letters need new lists, and all that share one are asked about together. | The same |

| 300 texts, at a round trip of 0.25 s | Sealed once | Sealed by two stores |
| --- | --- | --- |
| Before | 37.7 s, 106 gaps | 22.2 s, 17 gaps |
| No gap or new lists beside a sound letter | 13.9 s, 6 | 34.7 s, 3 |
| And the short wait | 11.8 s, 1 | 34.6 s, 2 |
| And lists renewed together | 11.8 s, 1 | 16.5 s, 1 |

The seed's last message now comes 9 s after the faults heal.

**Dropped.** Reporting no gap at all after an unprotected message would hide a true loss, if the sender went before it had sealed again.
