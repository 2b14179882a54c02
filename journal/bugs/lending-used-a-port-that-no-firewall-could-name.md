# Lending used a port that no firewall could name

Rows R3. Found by other projects' bug reports, in 3.0.0.

**How it showed.** Behind firewalls with the manual's ports nobody could borrow, and `doctor` advised a port that was open.

**Cause.** The gate listened on a random port.

**Fix.** It listens on TCP port 7446, and `doctor` says `camp_lender` of a loan that leads nowhere.

**Cost.** A lender's firewall needs one more port.

**Test.** `TestALenderThatIsOfNoUseIsNamed`. Tests share the machine's ports, so only the script of R3 shows the port.
