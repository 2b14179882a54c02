# One folder, many commands

**Problem.** Every command must work with or without `driftwood run`, and people run several at
once: `inbox --follow` in one terminal and `send` in another. But a device has one writer. Its
store is one bbolt file, and two copies of the protocol on one outbox would number messages twice.

| option | why not, or why |
| --- | --- |
| Wait for the lock | `send` would wait for ever behind `inbox --follow`. |
| Start a hidden daemon on demand | A process outlives the command and keeps the radio on. Where being seen on a network is a risk, that must be the user's choice. |
| A loopback port, with its secret in a file | After a crash another user can take the port, and the next `send` hands its body to them. |
| Whoever holds the folder serves a socket in it | Chosen. |

All commands go through the socket, the holder too, so there is one code path and the commands
test the public API. When the holder leaves, the calls in flight break and their commands race to
open the folder. That is safe because every call can be repeated: a send always has a key (a random
one without `--id`), and listings resume from the last position printed.

A holder that opened the folder only to read is of no use to `send`, and `inbox | less` can last
for hours. So needs are ranked (disk, network, daemon), and a holder closes when a higher need asks.

A socket's path is limited to about 100 bytes. Linux can get round that through `/proc/self/fd`,
and a socket in a temporary directory loses the folder's permissions. The command changes into the
folder and uses a relative path, which works everywhere.

**Cost.** Each change of holder makes new connections to the relays. Scripts that send a lot should
start `driftwood run`.
