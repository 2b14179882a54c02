# `run` gave up beside a slow command

**How it showed.** On a very busy machine, `driftwood run` twice ended with "another program has this device open". No daemon then took mail.

**Cause.** It had 15 s in all to get the folder. A command answers nobody while it opens, upgrades or closes the folder, and the time of those that did answer counted too.

**Fix.** A daemon waits for as long as it takes, and logs why. A short command gives up only after 15 s without any answer. A second daemon is still refused.

**Test.** `TestADaemonOutwaitsASilentHolderAndACommandDoesNot`, in virtual time. The two failures themselves were not repeated, but that limit was the only source of their message.
