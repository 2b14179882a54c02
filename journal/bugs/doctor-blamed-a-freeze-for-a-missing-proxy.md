# `doctor` blamed a freeze for a missing proxy

Release 4.0.0 has this fault.

**How it shows.** Only a proxy leads out. The shell has `HTTPS_PROXY`, and the running service has not. `doctor` said `freeze`, which accuses honest relays.

**Cause.** Its probes went through the shell's proxy and were answered, while the device reached nobody.

**Fix.** That difference is now the finding, with the way to give the service a proxy. Every command that needs the network says so if the shell's proxy is not the running device's.
The probes still take the shell's proxy, since its user may depend on that, and since their success is what shows the cure.

**Test.** `TestAServiceThatLacksTheShellsProxyIsNoFreeze`.
