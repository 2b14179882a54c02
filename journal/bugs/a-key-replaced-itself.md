# A replacement in the old folder replaced nothing

Covers `trust-replace-in-the-same-folder-keeps-the-thief`.

**Who found it.** An independent test of the clients.

**How it showed.** A laptop's folder had been copied. It was "replaced" by invitation or by request, in its usual folder. All exited 0, and the copy read on.

**Cause.** The folder's keys were used again, and the desk took the holder's own key for a repeated request.

**Fix.** An unused invitation refuses the key that held the name when it was made, and stays good. `enrol --replace` refuses the holder's key, unless this
desk gave it the name with `--replace` within the hour, which is a command that is run again.

**Cost.** A list that mixes old requests with a replacement must be split.

**The rest (N36).** Within that hour the desk could not tell a rerun from a second theft. Keys are in use once they have a pass, so the hour now holds only for a replacement that has given none.
After that the same keys need `--again`. A command that gave its pass and exited with 1 says so.

**Test.** `TestAKeyDoesNotReplaceItself`.

**`--again` replaced nothing too.** With it, a name's first keys passed for a replacement that was being repeated, and the command succeeded in silence. It now counts only
for a name that has had other keys.
