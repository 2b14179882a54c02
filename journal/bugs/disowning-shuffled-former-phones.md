# A disowning shuffled the mail of a name's former phones (a false mark is open)

Covers mail-disowning-shuffles-former-phones-mail.

**Who found it.** The independent load check on the real programs, with every kind of fault, at seed 1201.

**How it showed.** A recipient was away while several phones of one name saved mail, and every enroller was then disowned. The third phone's mail came before the second's, and none was marked `late`.

**Cause.** Owners and recipients ordered former keys by their cards' serials, and `adopt` gives them all serial 0.

**Fix.** Where a serial is 0, an owner asks the name's records, void ones too, which key had it later (`relay/cards/order.go`). It goes by the serials if they say nothing, or say both.
The recipient has no such records. It marks by the dates, and ends holds that run out in their order.

**Cost.** Two passes over a name's records for each such question. A disowned enroller can reorder the former phones that it signed for, which had no order at all before.
Among keys with serial 0, a wrong clock can hide or invent a `late`.

**Dropped.** Keeping the serials through `adopt`, which would change who can hold a name.

**What is open.** If one of two enrollers is disowned, a recipient may have seen only an earlier phone's card that still counts, and take that for the name's holder. The next phone's mail then comes in order, marked `late`.
Going by the dates there too was dropped: the true holder's slow clock would then hide mail that is late.

The fix also brought a false mark, which an independent test of it showed (wrong-disowning-marks-ordered-mail-late): a former phone whose clock was behind its predecessor's has its mail marked `late`, though that
comes in order. Before, no mail among such keys was ever marked, even when it was overtaken. That is worse, so the fix stays. The order of the keys is in void records, which a recipient is never shown.

**Tests.** `internal/endpoint/adoption_order_test.go`.
