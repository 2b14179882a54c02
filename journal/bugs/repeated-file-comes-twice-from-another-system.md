# A repeated file comes twice from a standby with another system

**Who found it.** An independent test of the clients.

**How it shows.** A standby repeats `send --attach route.kml --id order-7`. Its system has no table of media types. The order arrives twice, with no mark.

**Cause.** `StoreFor` takes a file's type from the machine's tables, and `label.Gist` covers that type. The sender's own comparison leaves it out.

**Fix.** The gist leaves out a file's type and its preview, which a system also makes. That costs nothing.

**Test.** `TestAGistLeavesOutWhatTheSendersSystemSaysOfAFile`.

**Script.** `cases/bug-client-repeated-file-comes-twice-from-another-system`.
