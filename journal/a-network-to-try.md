# A network to try

**The problem.** The demo printed percentiles and no message. To see two chat pages, a newcomer had to follow "Day one", which assumes ten servers, DNS and a certificate.

## Options

| Option | Why, or why not |
| --- | --- |
| The lab's runner, with a workload that never ends | Not built. Its relays and devices are the lab's own children, with no chat page and no desk, so the user would not be trying what ships. |
| A shell script | Not built. It cannot promise to end its children when it is killed, and the lab's `proc` package already does. |
| The shipped programs, driven by their commands | Chosen. The commands that it shows are the runbooks'. Under `go run` there are no such programs, so it builds them first. |

## Times

Each is one run, on about four cores of a heavily loaded AMD EPYC server.

| From | Until the links are printed |
| --- | ---: |
| Programs that are built | 8.6 s, and 18 s in a worse run |
| `go run`, with a warm build cache | 16 s, and 24 s in a worse run |
| `go run`, with an empty one | 125 s |

Seven of the 8.6 s go to seven commands that lock or unlock a key file. A cheaper passphrase would need a switch in the shipped programs that weakens real keys, so there is none.
A burn takes about 1.5 s.

## What went wrong

- The first two names, amina and bilal, both fell into cell `c02`, so the suggested burn of `c01-a` touched neither. They are now amina and chen.
- The next spare was started after the signing. When that failed, the signer was a version ahead of the playground. It now starts first.

## Not done: a link that can be bookmarked

The chat page's link still changes at each start. With a lasting secret, another user of the machine could take the port while the device is off, and collect the secret from the bookmark.
A file that forwards to the current link would need the page to accept requests from other origins, which it refuses so that a leaked link is of no use to a web page.
