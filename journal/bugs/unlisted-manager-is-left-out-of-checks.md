# A manager who is not on the list is left out of a post's checks

**Who found it.** An independent test of the fixes to the page.

**How it shows.** A team's founder gets its posts, also if he has not listed himself. After his phone is replaced, a member's page says "Protected when you send", and her post goes unprotected to the new key, with no question. Release 3.0.0 does that too. Her call for help can also overtake her post at him.

**Cause.** `protectionOf` in `endpoint/secrecy.go`, `Check` and `hasNewKey` in `device/newkeys.go`, and `hurry` in `device/started.go` take `Team.Members` for all whom a post reaches.

**Fix.** They all use `Team.Everyone`. That costs one more look-up.

**Tests.** `TestAPostIsProtectedOnlyIfTheCopyOfAManagerWhoIsNotListedIs`, `TestAnAnswerDoesNotOvertakeAPostAtAManagerWhoIsNotListed`.

**Script.** `cases/bug-client-post-goes-to-a-managers-new-key-unasked` and `cases/bug-client-call-for-help-overtakes-a-post-at-its-manager`.
