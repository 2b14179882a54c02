# A doubt about a file took back a later text's `saved`

**Who found it.** The simulation: `Fickle` 21 at c588ea74.

**How it showed.** A file was still unsaved, and a later text was `saved`. After two restarts with no link, the text was `queued` again.

**Cause.** Each start [checks unsaved mail again](../which-devices.md). What is unchecked is stored as one position, so the doubt about the file covered the text too.

**Fix.** A doubt begins after the last message to that name that is shown as saved. The word that checked that one came after all earlier mail was written.

**Cost.** A file that 5.0.0 had queued counts as checked if 5.0.0 had called a later text saved.

**Test.** `TestASavedTextStaysSavedBehindAFileThatIsCheckedAgain`.
