# The browser kept names and texts

Found by a test after other projects' bug reports.

**How it showed.** After `delete` and `wipe`, a text that had stood in the message field for nine seconds was still in Chromium's `Sessions` folder, and contacts' names were in its `History`.
The tab's storage, which also reaches the disk, held each message that the program had not yet confirmed, under the device's key id.

**Cause.** A browser saves fields, addresses and storage, so that it can restore a tab. The page put names in its address, and forbade saving on only some fields.

**Fix.** Every field forbids it, in the one function that makes elements. The address names nobody, and links are taken before the browser visits them. Each step of the history is encrypted under a key that ends with the run.
An unconfirmed message is encrypted under a key derived from the device's, since it must outlast a restart. A wipe ends both.

**What lost.** Keeping the open conversation only in memory is simpler, but every reload, and so every change of language, would close it. Storing no unconfirmed message would lose the only copy at a reload.

**What is left.** Whoever has both the profile and the unlocked device can read a message that a tab held for some seconds while the program did not answer, even once it is deleted. Saved files, and the system's
list of notifications, have names. What 4.0.0 left in a profile stays until the browser's history is cleared.

**Tests.** `TestTheBrowserIsGivenNoNameAndNoTextToKeep` and `TestAMessageThatATabOfRelease4HeldIsKept`. A real profile of Chromium was also searched once, after a search, a draft, a send to a paused program and a form. It had none of their words. No other browser's was.
