# The mirror's unit could reach the relay's key (D7)

**Cause.** The mirror ran as the relay's user, with the same capability. Its unit hid the relay's folder, but a process may open another's `/proc/PID/root` if they share a user. The monitor shared that user too.

**Fix.** Each has a user of its own, and the relay's folder is closed to others. At an upgrade systemd hands each its folder, and the package hands the mirror the certificate files that `mirror.env` names, if the old user owned them.

**Test.** `TestNoTwoServicesShareAUser`.
