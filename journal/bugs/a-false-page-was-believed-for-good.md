# One login page sent a phone to its bridges for good (RS7)

**Found by** an independent test of the roster's paths. Minutes after a hotel's page had answered one poll, one dead relay made the phone call its bridges.

**Cause.** The keeper took "not modified" to mean that the false page was unchanged. The client says that only of a roster.

**Fix.** Only a foreign *roster* is remembered. While one is, the poll leaves out the held roster's tag, so that "not modified" has one meaning. That costs one whole roster when the true mirror is back.

**Test.** `TestAFalsePageIsForgottenWhenTheMirrorAnswersAgain`.
