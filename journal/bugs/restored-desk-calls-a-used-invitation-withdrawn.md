# A restored desk calls a used invitation withdrawn

Open. `cases/bug-ops-restored-desk-calls-a-used-invitation-withdrawn` shows it.

**Who found it.** An independent test of the desk.

**How it shows.** Someone joins with a leaked invitation, and the desk is then restored from an earlier backup.
`withdraw` exits with 0 and gives no warning, and `invitations` says `withdrawn`. The device keeps the name. The
original desk warns that it was used.

**Cause.** `withdrawCommand.Run` and `Invited.State` go by the ledger's own `Used`. They do not look at the holder that
the relays have just shown.
