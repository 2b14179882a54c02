# A full courier stayed full

**How it showed.** In the independent test of camps, before any release. Six honest trips brought back no reply.

**Cause.** Pouches could take all of a courier's room. It posted them and had no room for the replies. Only replies make pouches smaller, so nothing ever changed.

**Fix.** A pouch that grows is taken only if as much room is left as is filled, up to a quarter of the 1 GiB.

**Test.** `TestPouchesLeaveACourierRoomForTheirReplies`.
