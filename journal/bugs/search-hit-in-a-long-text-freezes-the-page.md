# A search hit in a long text froze the page

**Who found it.** An independent test of large and odd input, with `cases/bug-input-search-hit-in-a-long-text-freezes-the-page`.

**How it showed.** Opening a hit in an Arabic text of 7 MB froze the tab for 186 s, with its roll calls and its padlock.

**Cause.** The page laid out all of a text that was sought.

**Fix.** A long text is shown in pieces of 50,000 characters, and the browser lays out only those in view.

**Cost.** A line that is longer than that gets a break.

**Test.** `TestASoughtTextIsLaidOutOnlyWhereItIsInView`.
