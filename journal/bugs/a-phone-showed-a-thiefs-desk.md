# A phone showed a thief's duty address

**Fixed.** Found by `Musters` 823032.

With no listed enroller's profile, a phone shows the last addresses that are known to have a dispatcher. It looked for those only during a call, so until then it showed the last of all, a thief's.
It wrote nothing there. It now looks as soon as its profile is void.

Held by `TestAThiefsAddressIsNotShownOnceTheTrueProfileIsVoidToo`.
