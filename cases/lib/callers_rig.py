"""A network on loopback with duty desks, and people who have several devices."""
from clients3_rig import *


class Agency(Office):
    def ops(self, verb, *args, codes=(0,)):
        return call("driftwood-ops", verb, "--dir", "desk", "--roster", self.newest, *self.secret, *args, codes=codes)

    def add_device(self, address, *flags, folder=None):
        """Returns the new device's folder, which has the device's name unless another is given."""
        invited = json.loads(self.ops("add-device", "--json", *flags, address).splitlines()[-1])
        folder = folder or invited["name"]
        if "redeem" not in running:
            launch("redeem", "driftwood-ops", "redeem", "--dir", "desk", "--roster", self.newest, *self.secret)
        (WORK / f"{folder}.invitation").write_text(invited["invitation"] + "\n")
        ok(folder, "join", "--invite", f"{folder}.invitation")
        return folder

    def give_duty(self, addresses, callers):
        self.ops("duty", *addresses)
        until(lambda: all(state(name).get("duty") == addresses for name in callers), 60, "set-up: the callers know their duty addresses")

    def relays_of(self, folder):
        cell = int(rows("driftwood", "status", "--dir", folder)[0]["cell"][1:]) - 1
        return self.seats[3 * cell:3 * cell + 3]


def help_call(folder):
    """The one call for help that a running device has, or an empty one."""
    return (api(folder, "GET", "help") or [{}])[0]


def make_team(manager, team, members):
    """The devices must be running. Each member accepts."""
    ok(manager, "team set", team, *members, "--wait", "delivered")
    for name in members:
        until(lambda: teams(name), 30, f"set-up: {name} has the team")
        ok(name, "team accept", team)


def found(folder, word):
    """The messages of a running device that have a word, whether it has received or sent them."""
    return api(folder, "GET", "search", q=word)
