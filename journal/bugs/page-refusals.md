# Three faults in what the chat page sends

**Who found them.** An independent test of the clients: the first in Chromium, and the others by reading.

| How it showed | Cause | Fix and test |
| --- | --- | --- |
| After a renewal, a message passed one that had been refused for the expiry (page-later-message-overtakes-one-refused-for-expiry). | The refusal ended on `can_send`, which stays false while a rebooted device is cut off. | It ends with the expiry, and before any other message is tried. Later messages share it. `TestALaterMessageDoesNotPassOneThatWasRefusedForTheExpiry` |
| A stored message showed as not sent, if its answer was lost and the repeat's file was refused. | Any refusal was taken for the message's. | Only the send's own counts against a message that the device shows, and a repeat's file needs no room. `TestAStoredMessageWhoseFileIsRefusedInARepeatIsNotCalledUnsent` |
| A dropped or pasted HEIC or AVIF photo went as it was, with its location. | Only three types counted as photos. | Every picture but GIF and SVG does. One that the browser cannot read is refused, and can go as a file. `TestADroppedPhotoThatCannotBeReducedIsNotSentAsItIs` |
