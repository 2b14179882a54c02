# A text that waited for its turn never came by pouch

**Who found it.** `TestJourneys`, in 2 of 60 fresh seeds.

**How it showed.** A restored phone in a camp was sent a text of over 4 KiB by a phone that was new or restored too. The text was `saved`, and rode in the replies of every trip. It never arrived, nor did the mail behind it.

**Cause.** Two faults. The fix that reports a gap before a restored sender's letter counts a reply only if it was asked for the lost store's last ack, and a pouch's reply never is. So the letter waited for 55 s.
And the blobs in a reply were dropped after 20 s, before the letter asked for its own. The next trip's letters began that wait again.

**Fix.** A reply counts once the survey has brought all the lost store's last acks. Its blobs are kept for as long as any letter is in a timed wait, up to four minutes.

**Cost.** Up to 3 MiB of memory for that time.

**Tests.** `TestARestoredMemberTakesALongTextFromANewPhoneByPouch` and `TestATextThatWaitedForItsTurnNeedsNoSecondTrip`.
