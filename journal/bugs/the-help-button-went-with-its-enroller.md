# The help button went with its enroller

**Who found it.** An independent check of the known limits of 5.0.0 (K13, K14), and an independent test of the operator's tools.

**How it showed.** After an enroller was retired by the manual, or disowned, `sos` was refused on every device. In that state her own `safe` ended an open call. After a succession, a device that had taken a thief's profile had no button until it restarted.

**Cause.** A device kept one profile, and dropped it when its signer left the roster. `EndWithoutDesk` took that for the operator's `duty --none`. A relay's session remembered the date of the thief's nameplate, and so never gave the true one, which is older.

**Fix.** A device keeps up to eight profiles. It uses the last that a listed enroller has signed. If there is none it keeps its addresses, but writes only to those in which a listed enroller has signed a dispatcher's card. So a thief's own desk, or an accomplice's name, gets nothing. Only a listed enroller can take the button away. A relay gives the nameplate that counts whenever its date differs from the device's, and a device whose nameplate has lapsed connects again. [The options](../calls-that-outlast-their-state.md#profiles).

**Cost.** One reconnection of each device whose nameplate lapses. The profile's row has grown at its end.

**Tests.** `TestACallRingsAfterItsProfilesEnrollerHasLeftTheRoster`, `TestAThiefsProfileEndsWithHisKey`, `TestAStolenEnrollersAddressGetsNothingOnceHeIsDisowned`, and `Watches`. Scripts: `v5-known-retiring-an-enroller-takes-every-help-button`, `v5-known-safe-ends-an-open-call-after-a-disowning`, `v5-ops-the-help-button-stays-gone-after-a-succession`.
