# A name that waited for `adopt` was called unknown

Covers `wrong-unadopted-name-called-unknown`.

**Who found it.** An independent load with faults, and its checker.

**How it showed.** After every enroller was disowned, a first message to a name that was not yet adopted was refused as `unknown_name`, and nothing was stored. A sender that had the old card queued its mail.

**Cause.** A relay's `Unknown` meant both "never enrolled" and "only void cards". A device cannot check a void card, so it is not shown one.

**Fix.** `Unknown` has a flag at its end for the second. An entry relay passes it on if either owner has set it. A device then keeps the mail queued, if its roster lists a former enroller.

**Cost.** One byte, for such a name only. Once an enroller has left, one lying relay can have mail for a mistyped name queued instead of refused. So can a name that only an enroller's thief gave out.
Devices and relays of 2.0.0 know no flag, and refuse as before.

**Weighed and not made.** Owners that stay silent about such a name need no new field, but the device would blame its lead, and ask again for as long as the name waits.

**Tests.** `TestANameThatWaitsToBeAdoptedIsNotCalledUnknown`.
