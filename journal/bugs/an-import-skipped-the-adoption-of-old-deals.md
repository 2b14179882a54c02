# An import or a move kept a ledger of 3.0.0 from being adopted

**Who found it.** An independent test of the desk, by reading.

**How it showed.** In a unit test, a deal of 3.0.0 that was to end `--only`, and had not arrived, was never made again. The ledger's first edition also lacked its highest serial.

**Cause.** `Deal` knew such a ledger by its having no edition. But `bridges import`, or a move of a bridge, made one first.

**Fix.** Those adopt the old deals too, an import on both sides.

**Cost.** None.

**Test.** `TestADirectOfRelease3IsDealtAgainThoughAnImportOrAMoveComesFirst`.
