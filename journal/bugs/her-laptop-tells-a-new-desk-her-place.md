# Her laptop told a new desk her place

**Fixed.** Found by an independent test of the fixes to calls for help (`cases/bug-client-her-laptop-tells-a-new-desk-her-place`).

An address that she was given during her call started a roll call while her phone was off. Her laptop answered with her words and her place, since only the device that has called knows which addresses must not have them.
Now her other devices give them only to the call's first addresses. A later address that she has trusted still gets them by the call itself.

Held by `TestHerLaptopKeepsHerPlaceFromALaterDesk`.
