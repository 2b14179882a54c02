# `merge` took another relay's store

Covers COR6.

**Who found it.** Independent tests of the relays and of the operator's tools.

**How it showed.** A replacement merged the store of the relay that it had replaced, unchecked, and exited with 0.

**Cause.** A store was known for another's only if it had kept this relay's stamp, and the two had never met.

**Fix.** A relay writes its key into its store at each first start. `merge` refuses a store with another key, and so does a relay that starts on one. An older store has no
key until its relay has run again, so `merge` also refuses a folder that has another `relay.key`.

**Cost.** One row. A burned relay's volume cannot be given to its replacement. The bare store of a relay that was stopped before the upgrade, and never met this one, still cannot be told.
Its own stamps are stored without a key or a signature, so it looks like a stand-in of this relay. Refusing those could strand saved mail.

**Test.** `TestTheStoreOfARelayThatWasNeverMetIsNotMerged`.
