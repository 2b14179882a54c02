# A saved message still said why it had waited

**Who found it.** An independent test of the core: `wrong-saved-message-keeps-its-old-reason`.

**How it showed.** After a name was enrolled or replaced, `outbox` showed its saved mail with "no device is enrolled under that name" until it was delivered.

**Cause.** The reason was stored when the message became saved, and cleared only afterwards.

**Fix.** Becoming saved clears it. There is no cost.

**Test.** `TestASavedMessageNoLongerSaysWhyItWaited`.
