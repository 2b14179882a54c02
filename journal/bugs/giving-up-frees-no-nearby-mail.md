# Giving up a long text frees no nearby mail

**Who found it.** An independent test of the clients.

**How it shows.** On a camp's Wi-Fi of 70 kB/s, a text of 8 MB is given up after 3 s. The outbox says that no more of it is sent, but all of it is. The next text takes 118 s, against 12 s by relays at that speed.

**Cause.** The session in `nearbymail` keeps the text among its `claims` and goes on serving it. The recipient is not told, and waits while its bytes come.

**Script.** `cases/bug-client-giving-up-frees-no-nearby-mail`.

**Fix.** Giving up ends the link to that member. Both ends then forget what it carried, and the next starts from the outbox.

**Cost.** One handshake. The next text now takes 0.3 s.

**Test.** `TestGivingUpStopsANearbyText`.
