# A lagging lead kept a busy mailbox

Found by an audit of the checks (K67): `TestQuietSendersDoNotWaitForARelayThatLagsInAnOverload` passed only on a lucky draw.

**How it showed.** In an overload beside a slow relay, quiet senders' p99 was over 2 s in about one draw in eight. Their texts were saved in 0.4 s, and the late ones were all for one or two recipients.

**Causes.** Those recipients' lead was the slow relay, and no standby took over.

1. A standby judges letters by their age only on a quick link, which it told by the device's retry timeout. The overload itself raised that past the bound, to 504 ms.
2. Its notices named the oldest letters. The device had those, and only their acks were late. So it never asked for one, and nothing moved the lead.

**Fix.** The standby goes by the shortest timeout on that link. When more waits than a window holds, it also names the newest letter that is late.

| 24 seeds, in virtual time | Worst p99 | A flood of 6,000 texts, 16 seeds |
| --- | --: | --: |
| Before | 2.3 s (16 seeds) | 31 to 35 s (4 seeds) |
| The first fix | 2.3 s | 27 to 35 s (12 seeds) |
| Both, with the second for every mailbox | 1.2 s | 32 to 37 s |
| The second only past a window | 1.0 s | 28 to 36 s |
| And fewer notices while they bring only repeats (chosen) | 1.1 s | 30 to 34 s |

The flood's test allows 35 s, and failed for one of eight seeds before any of this. A third of its acks were repeats. Tripling the period of the device's ration
was tried first, and made the p99 6 s, since the debt outlasted its cause.

**Cost.** In a true overload, a lead that replays acks can space a standby's steps 3 s apart, where they were 1 s.

**Test.** The same test, and `TestAStandbyNamesALetterThatALaggingLeadHasNotPushed`.
