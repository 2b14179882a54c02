# A cell that came back did not wake old mail

**Found by** `TestAnAnswerFromACellEndsEveryWaitForIt`, when another change moved its draws. It had failed on about one seed in twenty.

**Cause.** A retry that met the owners while they were catching up was rejected, and so counted as blocked. The cell's next answer woke every stream but those.

**Fix.** Only a stream that lacks room at its owners goes on waiting. It costs nothing.
