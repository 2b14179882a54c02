"""The load of rig/camping.py, in which three of the busier names have the web app in Chromium."""
from rig.camping import *
import phone, rig.run


class WebFarm(Farm):
    """APP may name a folder that web/build has written."""

    web = []

    def write_plan(self):
        super().write_plan()
        (WORK / "plan.toml").write_text(f'site = "http://localhost:{phone.PORT}"\n' + (WORK / "plan.toml").read_text())

    def sign_site(self):
        call("driftwood-root", "site", "--dir", self.root, "--app", self.app, "--out", "site", "--yes", *SECRET)
        self.site_root = self.root

    def enrol(self, names, *flags, **more):
        super().enrol([name for name in names if name not in self.web], *flags, **more)
        if not (app := os.environ.get("APP")):
            subprocess.run(["go", "run", "./web/build", app := WORK / "app"], check=True)
        self.app = app
        self.sign_site()
        phone.serve_site(WORK / "site")  # for the desk, which watches it
        (WORK / "phones.csv").write_text("\n".join(["name", *self.web, ""]))
        desk = "--dir", "desk", "--roster", self.newest, *SECRET
        call("driftwood-ops", "invite", "--web", *desk, "--out", "phones", "phones.csv")
        start("redeem", "driftwood-ops", "redeem", *desk)
        for name in self.web:
            self.room(name, 1000), machine(name), (WORK / name).mkdir(exist_ok=True)
            open_phone(name, (WORK / f"phones/{name}.txt").read_text().strip())
        for name in self.web:
            until(lambda: state(name) or running[name].poll() is not None, 180, f"{name} joins")
            if not state(name):  # the app says that its download failed, and its user tries again
                print(f"noted: {name} did not join at first: {log(name)!r}")
                stop(name), open_phone(name, (WORK / f"phones/{name}.txt").read_text().strip())
                until(lambda: state(name), 180, f"{name} joins")
            stop(name)
        stop("redeem")


class Group(subprocess.Popen):
    """A signal reaches all of a browser's processes."""

    def send_signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.pid, number)

    def wait(self, timeout=None):
        code = super().wait(timeout)
        self.send_signal(signal.SIGKILL)
        return code


def open_phone(name, link=f"http://localhost:{phone.PORT}/"):
    running[name] = Group(["nsenter", "-t", str(holder[name].pid), "-n", sys.executable, phone.__file__, name, "site", link], cwd=WORK, start_new_session=True,
                          stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=open(WORK / f"{name}.log", "a"))


class Browsing(Camping):
    """Browsers are killed, frozen, cut off, slowed and lose power. They have no commands or camps, and keep their folders to the end."""

    def __init__(self, seed, seconds, cells, devices, *args):
        rig.run.Farm, WebFarm.web = WebFarm, [f"n{seed}x{i:02}" for i in (2, 3, 7) if i < devices]
        super().__init__(seed, seconds, cells, devices, *args)

    def start(self, life):
        open_phone(life.folder) if life.name in WebFarm.web else super().start(life)

    def publish(self, *flags):
        super().publish(*flags)
        if self.net.site_root != self.net.root:  # as the manual says
            self.net.sign_site()

    def camps(self, name):
        return name not in WebFarm.web and super().camps(name)

    def bridged(self, name):
        return name not in WebFarm.web and super().bridged(name)

    def compose(self, life, *args):
        m = super().compose(life, *args)
        return {**m, "how": "send"} if life.name in WebFarm.web and m["how"] == "command" else m

    def upset(self, who, what, *args):
        super().upset(who, "kill" if who in WebFarm.web and what in ("full", "damage") else what, *args)

    def shake_browsers(self):
        """A phone stops its app far more often than a laptop's program fails."""
        while self.loading:
            self.nap(8, 25)
            with (life := self.life[self.rnd.choice(WebFarm.web)]).busy:
                if self.loading:
                    what = self.rnd.choice(["kill", "pause"] + ["power"] * ("power" in self.faults))
                    self.upset(life.folder, what, lambda: self.start(life), [], 10)

    def go(self):
        if "devices" in self.faults:
            self.spawn(self.shake_browsers)
        return super().go()


def only_native(method):
    return lambda self, life, *args: None if life.name in WebFarm.web else method(self, life, *args)


for needs_commands in ("back_up", "change_phone", "command", "follow_by_command"):
    setattr(Browsing, needs_commands, only_native(getattr(Camping, needs_commands)))
