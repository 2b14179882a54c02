# A one-byte file showed as lost after an upgrade (a lead, seen once)

**Who found it.** An independent check of a loaded network's record, through a rolling upgrade from 2.0.0 to c8cca30.

**How it showed.** A message had files of 5,000, 1, 1 and 40,000 bytes. Under 2.0.0 its recipient declined the first and read the others. After the upgrade the second was `lost`, as damaged. No disk had a fault.

**Likely cause, not confirmed.** Under 2.0.0 equal one-byte blobs shared an id, so erasing one message erased another's file (mail-tiny-files-share-a-blob). That device had erased other messages.
It was not repeated, and no control was run, so it has no test.
