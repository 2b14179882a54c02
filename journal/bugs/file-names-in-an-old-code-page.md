# A file whose name is not UTF-8 could not be attached (R9)

Covers next-old-code-page-name-cannot-be-attached.

**Cause.** The command line's parser passes each value through JSON, which replaces the bytes that are not UTF-8. So the command looked for another file. That held for every file and folder that any program is given.

**Fix.** Package `cli` reads strings and paths with mappers that keep the bytes. The recipient still sees `_` in the place of such bytes in an attachment's name.

**Test.** `TestAFileNameKeepsItsBytes` in `cli`.
