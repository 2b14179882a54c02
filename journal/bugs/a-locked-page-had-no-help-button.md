# A locked page had no help button

**Fixed.** Found by a review of 5.0.0. [The design](../help-from-a-locked-page.md) says what a device that has not started can do.

Its test also showed that the page, once loaded, did not show a call that was stored with no duty address.

Held by `internal/app/chat/lockhelp_test.go` and `TestACallFromThePassphraseScreenIsMadeAsTheAppOpens`.
