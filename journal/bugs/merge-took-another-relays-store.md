# `merge` took another relay's store

Covers COR6.

**Who found it.** Independent tests of the relays and of the operator's tools.

**How it showed.** A replacement merged the store of the relay that it had replaced, unchecked, and exited with 0.

**Cause.** A store was known for another's only if it had kept this relay's stamp, and the two had never met.

**Fix.** A relay writes its key into its store at each first start. `merge` refuses a store with another key, and so does a relay that starts on one. An older store has no
key until its relay has run again, so `merge` also refuses a folder that has another `relay.key`.

The bare store of a relay that was stopped before the upgrade, and never met this one, has neither. It is now taken only if this relay's store or `store.stamp` knows one of its starts, or if the operator passes `--own`.

A later reading found that the attachments beside a refused store were still copied, where they took room until they were swept. Nothing beside such a store is taken now.

**Cost.** One row. A burned relay's volume cannot be given to its replacement. A relay whose whole folder was made again from its key needs `--own` for an old `data/`.

**Left.** A store of 1.0.0 has no stamps, so no disk of that release could show whose it is. Such a store is taken.

**Tests.** `TestTheStoreOfARelayThatWasNeverMetIsNotMerged`, `TestTheBareStoreOfARelayThatWasNeverMetNeedsTheOperatorsWord`.
