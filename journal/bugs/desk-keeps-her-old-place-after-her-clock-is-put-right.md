# A desk kept her old place after her clock was put right

**Fixed.** Found by an independent test of the fixes to calls for help (`cases/bug-client-desk-keeps-her-old-place-after-her-clock-is-put-right`).

Her clock was ten minutes fast when she called, and was then corrected. She added a new place, which her phone showed as delivered while the desk kept the old one.
The desk took any version with an earlier time for a restored phone's. Now a version that names the one which the desk holds counts as later, unless the relays' time says otherwise. It costs nothing.
A first try ignored the relays' time, and failed seed 30 of `TestMusters`: a seat that old letters had moved back took the next old letter for her latest.

Held by `TestADeskShowsHerNewPlaceAfterHerClockIsPutRight`.
