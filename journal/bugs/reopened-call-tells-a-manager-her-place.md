# A reopened call told a manager her place

**Fixed.** Found by an independent test of the fixes to calls for help (`cases/bug-client-reopened-call-tells-a-manager-her-place`).

Her call was closed, a manager started a roll call, and the closer's device was revoked. The call opened again, which the roll call took for her touch, so the manager got her words and her place.
Now the id of a closed call is remembered, and only a new id counts as her touch. It costs nothing.

Held by `TestACallThatARevocationReopensKeepsHerPlaceFromAManager`.
