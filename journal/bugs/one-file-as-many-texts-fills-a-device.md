# One file, named as many texts, fills a device

**Who found it.** An independent test of large and odd input.

**How it shows.** A stolen phone sends a file of 8 MiB, and then 200 short letters that each name it as their text. They cost the recipient 2 GiB of memory and 1.6 GiB of disk.

**Cause.** `Fetcher.Body` reads any blob that is whole on the shelf, with no claim, so no quota applies. The inbox takes such letters without waiting for its writes.

**Script.** `cases/bug-input-one-file-as-many-texts-fills-a-device`.

**Fix.** A blob that was not fetched as a text serves as that of one message in each run, which a text to one's own name needs. Further letters that name it wait, and hold up only their own sender.

**Test.** `TestAFileThatIsHereIsTheTextOfOneMessageAtMost`.
