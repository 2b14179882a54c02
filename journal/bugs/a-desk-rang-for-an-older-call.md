# A desk rang for an older call, and a restored caller showed an old word

**Who found it.** `Watches` 59 at 23e60a29, and a reading. No release had the faults.

**How it showed.** A new dispatcher's device rang for an earlier call that had no text, while her phone showed her latest as `delivered`. It stayed so
for good, and a dispatcher who took the call would never have reached her. Also, a phone that was restored showed `taken` or `closed` for up to an hour after she had called anew.

**Cause.** Her phone told the new seat of her latest call at once, and then caught it up with the older ones. The seat took each new id for the latest. When the true latest
came again the seat knew its id, and ignored it and every repeat, since it went back to a known id only once the call was closed. The first guess was that the desk had the later call.

**Fix.** Only her device knows which version stands, so a seat follows every repeat that comes in its turn. Each note says when she gave that version, so a seat keeps
a later text that a restored phone has forgotten. Her phone repeats the call after catching a seat up, and to any device that has lost mail. A restored caller drops all words, and repeats at once.

**Not chosen.** Ordering versions by her clock alone: a clock that was put back would silence a new call.

**Test.** `TestANewSeatThatIsSentOlderCallsEndsAtHerLatest`, `TestARestoredCallerShowsNoOldWord`, and the storm `Musters`, which restores callers.
