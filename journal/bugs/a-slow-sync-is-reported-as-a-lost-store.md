# A sync of 35 s is reported as a lost store

**Who found it.** An independent test, as a lead. It was followed by reading, and not run again.

**Not changed.** A volume of attachments that hangs for 20 s counts as unreadable. The relay then cannot show that it has its saved files, so it says that it may lack them, and its cell is not safe to burn.
That ends by itself once the files are read again, and nothing is erased. Saying nothing would take silence for good news. The manual now says so.
