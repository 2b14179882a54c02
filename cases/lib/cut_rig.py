"""A team whose history grows until it is cut."""
from clients3_rig import *

FIRST_CUT_VERSION = 8001 << 40
STAFF = [f"volunteer-of-the-north-valley-{i}" for i in range(60)]


def north(name):
    return api(name, "GET", "teams/north")[0]


def people(name):
    return [member["name"] for member in north(name).get("members") or [] if member["name"] not in STAFF]


def rename(manager, turn):
    """Makes one large change, and returns the list's version."""
    renamed = [{"name": name, "display_name": f"{turn} {i} " + "語" * 34} for i, name in enumerate(STAFF)]
    return api(manager, "PATCH", "teams/north", {"add": renamed})[0]["version"]


def rename_until_cut(manager):
    need(any(rename(manager, turn) >= FIRST_CUT_VERSION for turn in range(600)), "set-up: the history is not cut")


def agree(*names):
    until(lambda: len({north(name).get("version") for name in names}) == 1, 300, f"set-up: {names} have one list")


def offline(name, *words):
    subprocess.run(["unshare", "-n", BIN / "driftwood", *words, "--dir", name, "--wait", "queued"], cwd=WORK, check=True, capture_output=True)
