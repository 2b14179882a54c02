"""dealt_rig.py, on release 3.0.0, whose programs PROGRAMS_3_0_0 may name."""
from dealt_rig import *
from ops3_rig import RELEASES, use

RELEASES["3.0.0"] = ("PROGRAMS_3_0_0", "17cefac5")
use("3.0.0")


def upgrade_servers(net):
    """Step 1 of the changelog. Later commands are today's."""
    gates = [f"gate-{site}" for site in SITES]
    shut_down(*net.seated(), *gates), use("today")
    for relay in net.seated():
        net.relay(relay)
    for gate in gates:
        launch(gate, "driftwood-ops", "gate", "--dir", gate, "--roster", net.newest, "--listen", f"{ip[gate]}:443")
    need(net.publish("--wait")[0] == 0, "set-up: the relays have not settled")
