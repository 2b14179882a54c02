# Long texts from a camp came out of order

**How it showed.** In the independent test of camps, before any release. A restored phone in town got the second of five long texts before the first.
In another run it got them in order, and marked one as late.

**Cause.** On a link, no letter leaves until the large body before it is saved. A pouch took all the letters, and then as many bodies as fitted, by lot.
A phone that went back passes over a letter whose body its relays lack, since its lost store may have fetched that. And a letter that had been passed over
counted as late once any other was shown, even the one before it.

**Fix.** A letter goes in a pouch only with its body, or after that has made a trip. One that was sealed in a camp behind an unsaved body goes up no link before that is saved.
A letter that comes straight after one which came in time is not late.

**Test.** `TestLargeBodiesFromACampReachARestoredPhoneInOrder`, `TestMailThatWasSealedInACampReachesNoRelayAheadOfALargeBody`, `TestLettersThatWerePassedOverAreNotLateIfTheyComeInOrder`.
