# A dropped mirror was tried only once

Covers `roster-publish-run-again-forgets-the-dropped-mirror`.

**Who found it.** An independent test of the desk.

**How it showed.** A roster replaced a seized cell and moved the mirror. The old mirror was out of reach for a moment, and `publish` warned. Run again, it gave no warning, nor
did `status --check`. That mirror served the old roster for good, and a phone stayed with the seized cell.

**Cause.** The dropped mirrors were worked out from the folder's last roster and the live one. After the first run both were the new roster.

**Fix.** Before it hands a roster out, `publish` notes each dropped mirror in the folder's `dropped/`. Every later `publish` tries it, and `status` warns, until it serves a published roster.
A mirror that only a thief's roster lists is not noted, so that his server does not see the operator again.

**Cost.** After a dead mirror is dropped, `status --check` fails until the operator deletes its file, and a silent one delays the end of `publish` by 5 s, though not the roster.
Only the folder that published knows of the debt. Earlier releases ignore the files.

**Test.** `dropped-mirror.txtar`.
