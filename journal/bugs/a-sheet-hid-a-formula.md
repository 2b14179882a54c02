# A staff sheet could hide a formula behind a semicolon (D14)

**Who found it.** An independent review of the code.

**How it showed.** The sheet of invitations kept `x;=1+1` as it was.

**Cause.** Only the roll call's export had that guard.

**Fix.** Both use `text.GuardInnerFormulas`.

**Cost.** A second telephone number in one field gets an apostrophe.

**Test.** `TestASheetHasNoFormulaBehindASemicolon`.
