"""ops3_rig.py, with people who have several devices. 5.0.0's programs come from PROGRAMS_5_0_0."""
from ops3_rig import *

RELEASES["5.0.0"] = ("PROGRAMS_5_0_0", "c9652592")


def person(prefix, cells, phone, laptop):
    """A name whose first two devices live in those cells."""
    cells = [f"c{i + 1:02}" for i in range(cells)]
    return next(n for n in (f"{prefix}{i}" for i in itertools.count()) if (home(n, cells), home(n + "--2", cells)) == (phone, laptop))


def on(name, verb, *args):
    return attempt("driftwood", *verb.split(), "--dir", name, *args)


def invite(net, address):
    return json.loads(call("driftwood-ops", "add-device", "--dir", "desk", "--roster", net.newest, *SECRET, "--json", address).splitlines()[-1])


def add_device(net, address):
    invited = invite(net, address)
    name = invited["name"]
    machine(name)
    if "redeem" not in running:
        start("redeem", "driftwood-ops", "redeem", "--dir", "desk", "--roster", net.newest, *SECRET)
    (WORK / f"{name}.invitation").write_text(invited["invitation"] + "\n")
    call("driftwood", "join", "--dir", name, "--invite", f"{name}.invitation")
    return name


def quit_device(name):
    running[name].terminate()
    running.pop(name).wait()
