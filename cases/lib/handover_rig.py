"""Changes of enroller, as docs/operating.md describes them, on top of ops3_rig.py."""
from ops3_rig import *


def new_desk(folder):
    return call("driftwood-ops", "enroller", "--dir", folder, *SECRET)


def publish_plan(net):
    net.plan()
    code, said = net.publish("--wait", "--timeout", "90s")
    need(code == 0, f"set-up: not published: {said}")


def retire_and_drop(net, heir="newdesk"):
    """Retires the enrollers, adopts their devices at a new desk, and drops them."""
    net.enrollers, net.retired = [new_desk(heir)], net.enrollers
    publish_plan(net)
    need(desk("adopt", folder=heir, roster=net.newest)[0] == 0, "set-up: not adopted")
    net.retired = []
    publish_plan(net)


def disown(net, heir="newdesk"):
    net.enrollers, net.retired = [new_desk(heir)], []
    publish_plan(net)


def disown_and_adopt(net, old="desk", heir="newdesk"):
    copy(old, f"{old}.backup")
    disown(net, heir)
    need(desk("adopt", "--from", f"{old}.backup", folder=heir, roster=net.newest)[0] == 0, "set-up: not adopted")


def deliver(sender, to, text, timeout=40):
    got = post(sender, to, text, timeout=timeout, wait="delivered")
    need(got.get("state") == "delivered", f"set-up: not delivered: {got}")


def make_read_only(folder):
    """As a stick whose switch is on."""
    sh(f"mount --bind -o ro {WORK / folder} {WORK / folder}")
    atexit.register(subprocess.run, ["umount", "-l", WORK / folder], stderr=subprocess.DEVNULL)
