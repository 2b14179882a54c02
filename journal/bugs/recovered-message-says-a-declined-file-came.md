# A recovered message says that a declined file came

**Who found it.** An independent test of the fixes to mail.

**Promise.** A sender sees `lost` for any file that its recipient ended up without (`local-api.md`).

**How it shows.** A phone declines one file of a message, puts another off, and is lost. Its replacement recovers the message. The sender then returns, and shows the declined file as `complete`. Neither phone ever had it.

**Cause.** `addAwaited` [no longer asks for a declined file](recovered-message-awaits-a-file-that-is-gone.md), but still notes it as named, and leaves no trace that it was given up. So `Outcome` answers its new claim with `FileCame`.

**Script.** `cases/bug-mail-recovered-message-says-a-declined-file-came`.

**Fix.** A recovered message leaves the trace of each file that was declined.

**Test.** `TestAFileThatTheLostPhoneDeclinedIsNotSaidToHaveCome`.
