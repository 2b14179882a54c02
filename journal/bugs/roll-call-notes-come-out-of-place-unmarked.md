# What a roll call says again comes out of place, with no mark

**Who found it.** An independent test of the clients, in a random walk.

**Promise.** Each person gets a roll call's messages in their place among the caller's texts (`docs/roll-call.md`). A message that was sent before one
that is ahead of it is marked `late`, and one that a lost store may have shown `may_repeat` (`docs/devices.md`).

**How it showed.** A phone had the order "Leave by the north road", and was lost before the text "The north road is mined. Go south". The new phone got the text,
and then the order, with a later time and no mark. Likewise a standby showed "The ambulance has taken them", and then the call for help that the lost laptop had shown.

**Cause.** A quiet note is a new message. `Take` in `app/rollcall/receive.go` puts it into the inbox if it is news, and says nothing of its being a repeat of older words.

**Scripts.** `cases/bug-client-order-asked-again-follows-its-correction` and `cases/bug-client-repeated-call-for-help-comes-unmarked`.

**Fix.** A quiet note that enters the inbox is marked `may_repeat` and `order_unknown`.

**Test.** `TestWhatIsSaidAgainToANewPhoneIsMarked`.
