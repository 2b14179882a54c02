# Calling for help from a locked page

**Problem.** A person in danger had to type her passphrase, find the button, and confirm.

**Behind the padlock** the device runs, and has its keys. So two touches make a call. Whoever holds the phone may make them, so the call has no words and no place,
and the page shows only how far that press has come. It names no dispatcher, shows no reply, and says nothing of a call that she made before she locked it.
He gains a false call, which a desk answers by writing to her. His press also counts as her touch, so an open call's words then go to the addresses that she has now.

**Before the device has started** there are no keys. A relay serves only a device that proves its key, and a desk takes only a letter that she has signed.

| Option | Why not |
| --- | --- |
| A letter that is sealed ahead, and kept outside the store | Its route has her name and the desk's, and the roster has the relays' addresses. A seized phone now gives up neither. Letters are also dated, and relays would have to take one from a stranger. |
| A second key that can only call | It needs her card and the roster in the clear too, and a new kind of card. |
| **The button is on the passphrase's screen, and the call leaves as the store opens** | Chosen. It saves the two touches and the wait for the page. The screen tells her to use the radio if she cannot unlock. |

Any call from a shut phone has to say who she is and where to send it, so it gives that to whoever holds the phone. No design avoids that.
That screen cannot know whether she has a duty address, so it always has the button.
