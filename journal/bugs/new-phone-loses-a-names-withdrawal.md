# A new phone loses the withdrawal of a display name

`cases/bug-ops-new-phone-loses-a-names-withdrawal` showed it.

**Who found it.** An independent test of the desk.

**How it showed.** The desk withdraws a display name, and the name passes to a new phone before the old one has written
to a colleague again. That colleague goes on showing the display name as the desk's, beside the new phone's mail.

**Cause.** Colleagues keep a nameplate by name until a newer one comes. `command.enrol` in `operator/desk/enrol.go`
gives a new phone a nameplate only if the display name is not empty.

**Fix.** A new phone gets the empty nameplate too, if its name has ever had one.

**Cost.** One more record for such a phone.

**Test.** `TestANewPhoneCarriesTheWithdrawalOfItsDisplayName`.
