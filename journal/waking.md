# Waking a closed web app

A phone stops the app soon after it leaves the screen, and a roll call then finds its user not reached. Only Web Push can run any of a
closed web app's code. That code cannot open the store, which needs the passphrase, so all that it can do is ask her to open the app.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who posts? | Each home relay by itself, once a letter has gone unanswered for 10 s. | Only the lead: it may be the one that is down, blocked or lying. Only when the device has no link: a phone freezes an app and leaves its sockets open. The sender: every correspondent would learn the address. |
| What is in a post? | Nothing, so there is no encryption, and the standard library's ECDSA is enough. | A mark for a roll call: relays cannot see what a letter is, and should not. So quiet mail, such as a team's news, wakes her too. |
| Whose key? | The device's, derived from its own and from the three home relays' keys. After a burn the app sees another key, ends its subscription and makes a new one. | One for the network: a service could then link all users, and one seized relay could post to any address that it found. Tokens signed ahead: each lasts a day, so a month's are 6 kB on each new link. |
| Where is the subscription? | In the browser, which the app asks at each start, and on the three relays' disks. | In the device's store: a backup would carry it to a browser that lacks it. Only in the relays' memory: restarts would end it in silence. |
| Where may a relay post? | To hosts in the roster, over HTTPS, following no redirect. | A list in the program: which companies may learn of staff is the operator's decision. |

The app says "on" only once a relay has answered that the subscription is on its disk. Nothing shows that a post has reached the phone.

A relay sends one device at most one wake in two minutes, and one more after that if mail came meanwhile. Three relays make three posts. They share a topic,
so a service keeps one for a phone that is off, and the service worker lets only the first sound.

## What is left

- A relay that restarts within the 10 s forgets that wake. The other two do not.
- A burn while the app is closed leaves two relays that can wake it, and the seized one can too. If the whole cell is replaced, or the
  mailbox moves, nothing wakes it until it has been opened. Handing subscriptions between relays would mend that, and would let a liar plant them.
- No real push service was used. The test's checks a post as RFC 8030 and RFC 8292 allow, the page's `PushManager` is a stand-in, and
  the push reaches the real service worker through DevTools.
