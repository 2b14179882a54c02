# Four faults where a folder changed between 2.0.0 and 2.1.0

**Who found them.** Two independent tests of the new guards and ages, on the real programs of both releases.

| Find | How it showed | Cause | Fix and test |
| --- | --- | --- | --- |
| mail-upgrade-again-drops-what-2.0.0-logged | 2.1.0 was killed, 2.0.0 took mail and was killed, and 2.1.0 then lacked that mail. | 2.0.0 went on with the log, and its frames, which bear no age, were taken for a torn end. | Such a frame counts if it repeats the header's salts. `TestWhatTheLastReleaseAddedToALogIsKept` |
| mail-upgraded-recipient-takes-a-resent-message-twice | An upgraded recipient stored a message again when its sender sealed it anew. | A segment that 2.0.0 began was read without its salts, by which repeats are known. | A true guard is looked for in every letter, which costs a second opening of a bare one. `TestAMessageInASegmentThatTheLastReleaseBeganComesOnce` |
| mail-back-and-up-again-garbles-waiting-texts | Queued texts arrived garbled after their sender had gone back and been upgraded again. | 2.0.0 had dropped their guards, and they were sealed with a zero one, which is also the nonce. | A letter with no guard is sealed bare, as 2.0.0 does. At first its label still left out the id, so it came under another (wrong-bare-fallback-gives-another-id). `TestALetterWhoseGuardTheLastReleaseDroppedArrivesWhole` |
| mail-sender-back-on-2.0-stalls-beside-one-dead-relay, jam-sender-gone-back-stalls-while-one-relay-is-down | Mail that was queued before its sender went back stayed `saved` while one relay was down. | It has no guard, and is taken only once all three owners have shown it so. | **Open.** With two owners' word, a thief and one liar could replace a saved letter again. `TestKnownALetterOfASenderThatWentBackComesBesideADeadRelay` |

Why that stays open, and the repeats between the releases, are on [their own page](identity-differed-between-releases.md).

**Fixed later:** wrong-damage-warning-after-a-turn-on-2.0.0. If 2.1.0 was killed with a log, and 2.0.0 then emptied that, the next start reported damage. The list
had no age yet for the pages that 2.0.0 wrote, so the store looked like one whose log was lost. Each commit now notes a checksum of one page that it replaces, which costs one
read. If that page has since been written without an age, the log was emptied. `TestALogThatTheLastReleaseEmptiedIsToldFromALostOne`.
Trusting every store without ages was dropped: it would hide a log that is lost just after an upgrade. A turn on 2.0.0 that rewrites exactly one page with an age still brings the
warning, since a lost write looks the same.
