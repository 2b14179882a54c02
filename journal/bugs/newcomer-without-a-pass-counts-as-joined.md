# A newcomer without a pass counts as joined

**Who found it.** An independent test of the desk.

**How it shows.** One of three cells is down, and not the newcomer's own. His `join` says that no enroller answered, and to ask for a new invitation if that goes on. `invitations` shows his as `used`. A second `invite` says that he has a device, and drops his row from `invitations.csv`, though he still needs it.

**Cause.** The desk counts an invitation as used once it has signed the card. It keeps no note that the pass still [waits for another cell](a-lost-cell-took-a-name-with-it.md).

**Script.** `cases/bug-ops-newcomer-without-a-pass-counts-as-joined`.

Open.
