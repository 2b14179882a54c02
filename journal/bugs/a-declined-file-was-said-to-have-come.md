# A file that was declined long ago was said to have come

**Who found it.** A reading of [what a device erases](../what-a-device-erases.md).

**How it showed.** Only in a test of package `fetch`. A sender who returned after more than 180 days could be told that a declined file had come.

**Cause.** One trace says that a file was named, and another that it was given up. Old ones are swept in the order of their hashes, so the second could go first. Its absence then passed for good news.

**Fix.** A trace that is old enough to be swept counts only beside the file itself, or the other trace.

**Cost.** Such a sender hears "missed" of a file that was fetched and has since been deleted. That was already so once both traces had gone.

**Test.** `TestAFileThatWasDeclinedLongAgoIsNeverSaidToHaveCome`.
