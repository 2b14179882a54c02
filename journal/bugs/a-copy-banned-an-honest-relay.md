# A copy of a device banned an honest relay

**Who found it.** The simulation's check that no honest relay is banned, at Harsh seed 81000746 on b4900f4. That was one of 1,200 seeds.

**How it showed.** A second copy of a device started on a fast link, and banned a home relay within 0.2 s. A first ban lasts 5 s.

**Cause.** The copy lacked a segment that the relay took the device to know, so its letters came without their header. The copy could
not check them, and so did not excuse them. It answered each with a `Have`, and the relay answered those with the header, some 30 times.

**Fix.** On a device that went back such mail is [doubtful](honest-relays-were-banned.md): too much of it closes the link, and brings no ban.
With that change alone the seed passes.

**Cost.** A liar can flood a device that was ever restored for a fifth of the link's time, and is not named in its log.

**Test.** `TestARestoredDeviceBansNobodyForLettersThatItCannotCheck`. It makes the letters up, since two scripts with real ones failed to show the ban.
