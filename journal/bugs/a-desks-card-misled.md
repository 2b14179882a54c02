# A desk's card misled

**Who found it.** An independent test of the pages (P2 to P4, P6 to P8), a check of the known limits of 5.0.0 (K15), and a test of the clients.

**How it showed.** A call had no name, or was listed under `amina--2`, so that her row was `safe` beside it. An addition replaced "two injured". A desk that was off dated a call by its own start. A closing word was in no conversation, and was lost if she added something meanwhile. `security` bore its first dispatcher's name. Her laptop showed another state, and made a second card. A new call had the text and the place of one that was closed while her phone was off.

**Cause.** The row held only the last text and the time of arrival, and her address was worked out again from cards that could be void. Her second device's nameplate overwrote the first one's own. Her device took an unread close for none.

**Fix.** The row keeps her address and all her texts. A note says how old the call is, and which earlier versions belong to it. At a new press her device leaves out what went before until a seat has the new call, and for good if the close comes. A dispatcher's word is also an ordinary message to her. Her device tells her others of the delivery. The page has one card for each person, and keeps the last three that others have closed. A seat's nameplate names only its device, and a device that holds a sibling's plate as its own asks for the true one.

**Cost.** Each message of a call carries its sender's nameplate, about 100 bytes, and up to 128 bytes of earlier ids. Texts of over 2,000 bytes in all lose their middle on the card, and the conversation has them whole.

**Tests.** `duty_story_test.go`, and in a browser `internal/app/chat/duty_test.go`. Scripts: `v5-known-table-shows-safe-beside-her-call-after-a-disowning`, `bug-client-new-call-for-help-has-the-last-ones-place`.
