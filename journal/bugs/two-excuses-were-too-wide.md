# Two of the storms' excuses were too wide

**Fixed.** An independent review of the checks found both.

| Storm | It allowed | It now allows |
| --- | --- | --- |
| `Erasing` | A restored phone could lack a long text if it had any gap from that sender. | The gap must lie where the text is missing, between her earlier and her later mail. |
| `Watches` and `Musters` | Every call had two more hours to be heard once any caller's phone was lost. | Only the lost phone's call has them. |

**Checked.** 40 fresh seeds of each storm, twice, and the 60 usual ones of `Watches` and `Musters`. [Two seeds of `Musters` failed](../open-without-a-test.md), of which 77000004 fails under the old check too.
None of 640 seeds of `Erasing` used its excuse, so only `TestOnlyAGapInItsPlaceExcusesAMissingText` exercises that. A gap names no message, so its place is all that can be checked.
