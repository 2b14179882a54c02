# Four doubts about damage (K37, K39, K71, K72)

All are from the project's own journal. No code changed for them.

**K37: a test that killed a device during a repair once timed out.** No hang was found. A store gives up after 20 salvages, and a repair in place ends at the first round that does not shorten the file.
`TestAPowerCutDuringARepairOnAFullDiskCostsNoRow` cuts it at every sync, and each run ends. The original test passed its second try, with 139 kills, and was not run again.

**K39: one run reported that deleted mail was back, or had left files.** A later, independent check met the first again, and traced it to its rig: the command that lists a stopped folder serves the API meanwhile.
The files were never opened. Three things left such files then: skipped keys, which no longer lie in `mail.bulk`; [a lost message's attachments](damage-leaves-files-behind.md); and part of a long text that was never saved,
which belongs to no deleted message and goes after four days.

**K71: a needless warning of damage,** in a folder that was killed under 2.1.0 and then used by 2.0.0. That folder is the same as one whose log was lost before 2.0.0 ran, and
[the attempt to tell them apart](going-back-midway-lost-mail.md) hid a real loss. So the warning says only that mail may be lost. No folder of 3.0.0 or later can go back.

**K72: lost messages are warned of, and not named.** A message that was only in a lost log has left nothing on the device to name it by. After such a loss the device asks its relays, as after a restore, and reports gaps.
The other half, a desk's ledger, is [fixed](a-ledger-takes-an-old-page-for-new.md).
