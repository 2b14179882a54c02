# A second `close` left its text withheld

**Who found it.** An independent test of the clients left it as a lead, and a scripted test reproduced it.

**Promise.** A cancelled closing text is given by closing the roll call again (`docs/roll-call.md`).

**How it showed.** A caller with a new phone closed a roll call, and ran `cancel --post` when every message had left. She closed it again, with no error. Someone who got a row after that was never told of the end.

**Cause.** `cancel --post` [withholds the text from later rows](cancelled-stand-down-arrives-by-other-rows.md). `Close` lifts that, but returned early if no present row lacked the text.

**Fix.** `Close` does not return early while the text is withheld.

**Dropped.** Withholding nothing after a cancel that came too late for everyone. The words that its user tried to take back would then go to more people.

**Test.** `TestAnEndThatWasCancelledTooLateAndGivenAgainGoesToARowThatIsMadeLater`.
