# A link that wrapped in its first word was refused (R9)

**Who found it.** An independent test that replayed other projects' bug reports.

**How it showed.** A bridge link with a line break at its hyphen was "not one bridge link".

**Cause.** The prefix had to match exactly, though what follows it need not.

**Fix.** Anything but letters and digits may stand within the prefix, of an invitation too.

**Cost.** None.

**Test.** `TestAPrefixIsFoundHoweverAMessengerHasBrokenIt`.
