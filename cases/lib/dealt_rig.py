"""reports3_rig.py, with the network of "Before a block": six bridges at three gates, and a team that has its deals."""
from reports3_rig import *

THROUGH = ("--through", "office", "--wait", "60s")


class Dealt(Sites):
    def __init__(self):
        super().__init__(Field(1, ["amina", "office"]))
        for site, gate in zip(("poems", "maps", "tools"), SITES):
            machine(site)
            with open(WORK / "hosts", "a") as hosts:
                hosts.write(f"{ip[site]} {site}.example.test\n")
            self.certify(site)
            self.install(site, self.add(site, gate, "--reserve"))
        (WORK / "staff.csv").write_text("name,team\namina,north\n")
        self.net.device("amina"), self.net.device("office")
        self.ops("deal", "staff.csv", *THROUGH)

    def add(self, site, gate, *flags):
        """Returns the site's configuration."""
        return self.ops("add", f"{site}.example.test", "--gate", f"gate-{gate}/url", "--site", WORK / "pages",
                        "--cert", WORK / f"{site}.pem", "--key", WORK / f"{site}.key", *flags)

    def install(self, site, configuration):
        if site in running:
            shut_down(site)
        (WORK / f"{site}.conf").write_text(configuration + "\n")
        self.serve(site)

    def attempt(self, *args, desk="desk"):
        return attempt("driftwood-ops", *args, "--dir", desk, "--roster", self.net.newest, *SECRET)


def back_up_desk():
    shutil.copytree(WORK / "desk", WORK / "desk.backup")


def restore_desk():
    shutil.rmtree(WORK / "desk")
    shutil.copytree(WORK / "desk.backup", WORK / "desk")


def sites_of(phone):
    return sorted(re.findall(r"(\w+)\.example\.test", on(phone, "bridge")))
