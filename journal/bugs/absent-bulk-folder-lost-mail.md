# A folder of large bodies that was away for a moment lost its mail

**Who found it.** An independent test of the clients, as a lead.

**How it showed.** Messages that were read while `mail.bulk/` was moved away were reported as damaged, and stayed lost when it was back.

**Cause.** A missing file counted as damage. Its row was dropped, and with it the only key to that file.

**Fix.** A file is lost only if its folder is there. Otherwise the read fails and says what to do, and no commit makes a new folder while rows name files.

**Cost.** A device whose folder is really gone stops until somebody makes an empty one.

[One file that is away](a-file-that-was-away-lost-its-key.md) has its own rule.

**Test.** `TestABulkFolderThatIsAwayCostsNoRow` in `sqlitekv`. Three tests that removed the folder to lose its files now leave it empty.
