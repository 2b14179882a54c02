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

## After a burn or a move

At first a subscription stayed with the three relays that the device had told. So a new cell silently ended the alerts of everyone who moved to it
while her app was closed, and three burns in turn did the same. Now a relay hands it to each owner that has not been told, until that one has it on disk.

| Option | Why not, or why |
| --- | --- |
| The old owners go on posting | They no longer see her mail, and a retired cell is destroyed. |
| Owners take any relay's word | One seized relay could plant its own address for every name, and learn when mail waits for each. |
| The device signs its wish, with the date (chosen) | It costs 70 bytes on each link. A liar can only repeat a true wish, and a later one beats that. |

A restore had the opposite fault: the relays went on waking the old phone for 30 days, wherever it was. An app whose alerts are off now says so at each start.

## What is left

- After a burn while the app is closed, the seized relay can still wake it. If all three relays are lost at once, nothing wakes it until it has been opened.
- No real push service was used. The test's checks a post as RFC 8030 and RFC 8292 allow, the page's `PushManager` is a stand-in, and
  the push reaches the real service worker through DevTools.
