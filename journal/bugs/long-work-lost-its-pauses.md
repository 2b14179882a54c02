# Long work lost its pauses

**Who found it.** A review of the change by which [a timer's turn reads the clock once](../a-million-on-many-machines.md). No release had the fault.

**How it showed.** A timer worked for 10 ms and then asked for a pause of 5 ms. It got none.

**Cause.** The clock stood still for the whole turn, so the pause counted from the turn's start. A relay hashes, purges and sweeps in such slices, and the pauses are what leave its loop to live mail.
Only a busy relay was affected, since there the poller rings the timers. It still read its links between two slices, so no mail stood still.

**Fix.** A timer that sets a wait of up to 100 ms reads the clock afresh. Longer waits, and all other readings, stay as cheap as they had become.

**Test.** `TestAPauseBeginsWhenATimersWorkHasEnded`.
