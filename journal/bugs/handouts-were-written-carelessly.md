# Passes, invitations and QR codes were written carelessly

Covers REC7, U8 and D13.

**Who found it.** A checked record of requests under faults, a fortnight of ordinary use, and a review of the code.

**How it showed.** A power cut took passes and invitations that had been reported as written (REC7). A second list's sheet replaced the first's, and bridge links replaced
invitations (U8). `bridges link --qr` overwrote any file, and kept its mode (D13).

**Cause.** All were written with `os.WriteFile`.

**Fix.** They go through `cli.Output`, which syncs, sets the mode, and replaces only a file of the same kind. `enrol`, `invite` and `bridges link` check before they sign. A sheet
that has people whom the new list lacks is kept, and the new one gets a number.

**Weighed, and dropped.** Refusing a second list, which the runbook for a lost phone needs. Merging the sheets, which would mail an invitation to someone who was taken off the list.

**Cost.** Two syncs for each file, which a list of many thousands will notice on a slow disk. A script must take the sheet's name from the output.

**Tests.** `handouts.txtar`. Only `bug-record-power-cut-takes-passes-and-invitations` cuts the power.
