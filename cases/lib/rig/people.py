"""The faults of rig/run.py, on a staff with several devices each, two duty addresses and a directory, and with lists long enough to go up once.

A *name* in the record is a device's, such as n7x00--2, and a request's `to` has people's. Nothing is deleted or expires, so a folder's last listing has all that it took."""
from rig.browsing import *
import rig.run

JOBS, STATIONS = ["Nurse", "Driver", "Engineer", "Cook", "Logistician", "Midwife"], ["Goma", "Aden", "Juba", "Kabul", "Sittwe"]
DESKS, DIRECTORY = ["nsecurity", "nhq"], "ndirectory"
person = lambda name: name.split("--")[0]


def keep_old(names, programs):
    """These names run the `driftwood` of an earlier release, in every folder that they have."""
    new = BIN.resolve()
    BIN.unlink() if BIN.is_symlink() else (new := BIN.rename(WORK / "new-bin"))
    BIN.mkdir(), [(BIN / program).symlink_to(new / program) for program in ("driftwood-relay", "driftwood-ops", "driftwood-root")]
    (BIN / "driftwood").write_text(f"""#!/bin/sh
for word; do [ "$last" = --dir ] && dir=$word; last=$word; done
case ${{dir%%+*}} in {"|".join(names)}) exec {programs}/driftwood "$@";; esac
exec {new}/driftwood "$@"
""")
    (BIN / "driftwood").chmod(0o755)


class People(Run):
    """Its own kinds of fault are outage, lost-cell, wakes, add-device and false-rosters."""

    revoking = ("--only",)  # another of her devices may be joining or being restored, and the record has only this one as revoked

    def __init__(self, seed, seconds, cells, devices, faults, *args, browsers=False, old=""):
        self.old = [f"n{seed}x{i:02}" for i in (8, 9, 11, 14, 20)] if old else []
        if old:
            keep_old(self.old, old)
        self.web = [f"n{seed}x{i:02}" for i in (2, 5)] if browsers else []
        if browsers:
            rig.run.Farm, WebFarm.web = WebFarm, self.web
        self.dormant = []
        super().__init__(seed, seconds, cells, devices, faults, *args)
        self.prepare_filters()
        self.published = self.net.newest
        start("redeem", "driftwood-ops", "redeem", *self.at_desk())
        self.sync_staff()
        for name in [*self.names[:8], self.names[0], self.names[3], self.names[4]]:
            need(self.add_device(name), f"set-up: no further device for {name}")
        for name in [DESKS[0], DESKS[0], DESKS[0], DESKS[1]]:
            need(self.add_device(name, "--duty"), f"set-up: no device for {name}")
        call("driftwood-ops", "duty", *self.at_desk(), *DESKS)
        until(lambda: all((s := state(life.folder)).get("directory") and (s.get("duty") or s.get("on_duty") or life.name == DIRECTORY) for life in self.lives if life.name not in self.old), 120, "every device knows the desks")
        self.seats = [name for name in self.life if person(name) in DESKS]

    def prepare_filters(self):
        sh("nft -f -", """table ip t { set no_tcp { type ipv4_addr; }
          chain datagrams { type filter hook forward priority 4; ip saddr @no_tcp ip protocol tcp drop; }
          set dark { type ipv4_addr; }; chain outage { type filter hook prerouting priority 1; ip saddr @dark drop; ip daddr @dark drop; }; }""")

    def at_desk(self):
        return "--dir", self.desk, "--roster", self.published, *SECRET

    def operator(self, program, *args):
        """A desk that has adopted the devices of a dropped enroller redeems their invitations, and signs the display names and duty addresses again."""
        code, said = super().operator(program, *args)
        if args[0] == "adopt" and not code:
            stop("redeem"), start("redeem", "driftwood-ops", "redeem", *self.at_desk())
            self.operator("driftwood-ops", "names", *self.at_desk(), "export.csv"), self.operator("driftwood-ops", "duty", *self.at_desk(), *DESKS)
        return code, said

    def sync_staff(self):
        staff = {name: {"desk_name": f"Person {chr(65 + i % 26)}{'ou' * (1 + i // 26)}x", "job": self.rnd.choice(JOBS), "station": self.rnd.choice(STATIONS)} for i, name in enumerate(self.names)}
        (WORK / "export.csv").write_text("id,name,device,status,job,station\n" + "".join(f"{i + 1},{p['desk_name']},{name},active,{p['job']},{p['station']}\n" for i, (name, p) in enumerate(staff.items())))
        self.note("staff", people=staff)
        sync = "driftwood-ops", "sync", *self.at_desk(), "--out", "invitations", "export.csv"
        call(*sync, "--apply", call(*sync).split()[-1])
        Farm.enrol(self.net, [DIRECTORY])
        call("driftwood-ops", "directory", *self.at_desk(), "--out", "invitations", DIRECTORY)
        call("driftwood", "directory", "--dir", DIRECTORY, "invitations/directory.list")
        self.born(DIRECTORY, DIRECTORY, "first")

    # Devices

    def born(self, name, folder, kind, **more):
        life = self.life[name] = Life(name, folder, kind, folder)
        life.files = {m["pos"]: (m, set(range(len(m["attachments"])))) for m in more.get("inbox", []) if m.get("attachments")}
        life.called = {}
        self.lives.append(life)
        self.note("born", name=name, life=folder, kind=kind, web=folder in self.web, old=name in self.old, **more)
        self.start(life)
        for work in (self.watch, self.follow, self.use):
            self.spawn(work, life, wait=False)
        return life

    def start(self, life):
        open_phone(life.folder) if life.folder in self.web else super().start(life)

    def upset(self, who, what, *args):
        super().upset(who, "kill" if who in self.web and what == "full" else what, *args)

    def publish(self, *flags):
        super().publish(*flags)
        if self.web and self.net.site_root != self.net.root:
            self.net.sign_site()

    def add_device(self, name, *flags):
        t0, out = self.t(), f"invited{next(self.numbers)}"
        with self.desk_lock:
            if self.operator("driftwood-ops", "add-device", *self.at_desk(), "--out", out, *flags, name)[0]:
                return None
        invitation = next((WORK / out).glob("*.txt"))
        folder = f"{invitation.stem}+{next(self.numbers)}"
        machine(folder), self.net.room(folder)
        self.note("joining", name=invitation.stem, life=folder)
        for _ in range(6):
            done = subprocess.run(inside(folder, "join", "--invite", invitation), cwd=WORK, stdin=subprocess.DEVNULL, capture_output=True, text=True)
            self.note("op", t0=t0, args=["driftwood", "join", folder], code=done.returncode, said=done.stderr[-500:])
            if not done.returncode:
                return self.born(invitation.stem, folder, "added", invited=t0)

    def devices_of(self, name):
        return [life for life in list(self.life.values()) if life.alive and person(life.name) == name and life not in self.dormant]

    def pick_life(self):
        name = DESKS[0] if self.rnd.random() < 0.08 else self.pick()
        return self.rnd.choice(self.devices_of(name) or [self.life[name]])

    def change_phones(self):
        while self.loading:
            self.nap(3 / self.pace, 12 / self.pace)
            life = self.rnd.choice(self.devices_of(DESKS[0]) or [self.pick_life()]) if self.rnd.random() < 0.2 else self.pick_life()
            self.spawn(self.change_phone, life, self.rnd.choice(sorted(self.faults & {"restore", "revoke", "add-device"})))

    def change_phone(self, life, kind):
        with life.busy:
            name, others = person(life.name), [other for other in self.devices_of(person(life.name)) + self.dormant if other is not life and person(other.name) == person(life.name)]
            if not self.loading or not life.alive or life.folder in self.web and (kind == "restore" or not others):
                return
            if kind == "restore":
                self.restore(life, f"{life.name}+{next(self.numbers)}", kind)
            elif kind == "add-device" and len(others) < 2 and name not in self.old:
                self.fault(kind, name), self.add_device(name, *["--duty"] * (name in DESKS))
            elif kind == "revoke" and not others and life.name == name:
                self.replace(life, f"{life.name}+{next(self.numbers)}", kind)
            elif kind == "revoke" and others:
                self.fault(kind, life.folder)
                with self.desk_lock:
                    code, said = self.operator("driftwood-ops", "revoke", *self.at_desk(), *["--only"] * (life.name == name), life.name)
                self.note("revoked", life=life.folder, code=code, said=said)
                self.nap(0, 8), self.bury(life), self.nap(0, 10)
                if self.loading and not code:
                    self.add_device(name, *["--duty"] * (name in DESKS))

    # Requests

    def addressee(self, life):
        dice = self.rnd.random()
        return person(life.name) if dice < 0.02 and life.kind != "courier" else DESKS[0] if dice < 0.06 else self.rnd.choice(self.sleepers) if self.sleepers and dice < 0.12 else self.pick()

    def everybody(self, life):
        return sorted(set(self.rnd.sample(self.names, len(self.names) - 2) + self.sleepers) - {person(life.name)})

    def compose(self, life, simple=False, bulky=1):
        m = super().compose(life, simple, bulky)
        m["query"].pop("expires_in", None)
        m["size"] = min(m["size"], 300_000)
        if m["how"] == "unsent" or m["how"] == "command" and life.folder in self.web:
            m["how"] = "send"
        if m["how"] == "alert" and (life.name in self.names[:6] or life.kind == "courier" or "--" in life.name):
            m["to"] = self.everybody(life)
        if life.kind == "courier" and self.rnd.random() < 0.3:
            m.update(how="alert", to=self.everybody(life)), m["query"].pop("lookup", None)
        if len(m["to"]) != 1:
            m.update(size=min(m["size"], 9000), files=[[name, min(size, 5000)] for name, size in m["files"]])
        return m

    def plain(self, life, to, **query):
        tag = f"m{next(self.tags)}"
        return {"tag": tag, "life": life.folder, "size": 40, "binary": False, "how": "send", "to": [to], "files": [], "query": {"id": tag, **query}}

    def use(self, life):
        """What a user does beside writing."""
        r, shown = self.rnd, {}
        while life.alive and self.watching:
            time.sleep(r.uniform(1.5, 3.5))
            self.fetch_files(life)
            if life.name == DIRECTORY or not hasattr(self, "seats"):
                continue
            self.look_at_help(life, shown), self.look_at_roll_calls(life, shown)
            if self.loading and person(life.name) in self.names and life.alive and life.name not in self.old:
                if r.random() < (0.03 if person(life.name) in self.names[:10] else 0.004):
                    self.ask_about_help(life, "", "call")
                if r.random() < 0.015:
                    self.search(life)

    def fetch_files(self, life):
        for pos, (m, left) in list(life.files.items()):
            for n in list(left):
                code, data = raw(life.folder, "GET", f"inbox/{pos}/attachments/{n}")
                if code == 200:
                    self.note("file", life=life.folder, pos=pos, n=n, tag=m["tag"], code=code, sha=sha(data)), left.discard(n)
            if not left:
                life.files.pop(pos, None)

    def ask_about_help(self, life, path, step, about=None):
        tag = f"h{next(self.tags)}"
        self.note("help_try", life=life.folder, step=step, tag=tag, about=about)
        code, lines = ask(life.folder, "POST", "help" + path, f"{tag}|".encode(), limit=20)
        self.note("help_step", life=life.folder, step=step, tag=tag, code=code, lines=lines)

    def bury(self, life, wiped=False):
        """A courier's last act is a call for help, and it is destroyed as soon as that is saved."""
        if life.kind == "courier" and within(lambda: state(life.folder).get("duty"), 5) is not None:
            self.ask_about_help(life, "", "call")
            seen = []
            if within(lambda: seen.extend(c["state"] for c in ask(life.folder, "GET", "help")[1] if c.get("state") in ("saved", "delivered", "taken", "closed")) or seen, 20) is not None:
                self.note("help_saved", life=life.folder, state=seen[0])
        if life.folder in self.web:  # no command can list its folder
            self.note("inbox", life=life.folder, last=False, rows=[self.brief(m) for m in ask(life.folder, "GET", "inbox")[1]])
            self.end(life.folder)
        super().bury(life, wiped)

    def boxes(self, folder):
        return {} if folder in self.web else super().boxes(folder)

    def look_at_help(self, life, shown):
        t0, (code, calls) = self.t(), ask(life.folder, "GET", "help", limit=10)
        if code == 200 and calls != shown.get("help", []):
            shown["help"] = calls
            self.note("help", life=life.folder, t0=t0, calls=calls)
        for c in [c for c in calls if self.loading and code == 200 and not c["mine"] and c["state"] != "closed" and c["from"][-1] not in "0369" and self.rnd.random() < 0.12]:  # some are left to ring
            step = "close" if c["state"] == "taken" else "take"
            self.ask_about_help(life, f"/{c['id']}/{step}", step, c)

    def look_at_roll_calls(self, life, shown):
        r, t0 = self.rnd, self.t()
        for c in [c for c in ask(life.folder, "GET", "rollcalls", limit=10)[1] if "caller" in c]:
            view = self.view(life, c)
            if view != shown.get(c["id"]):
                shown[c["id"]] = view
                self.note("call", life=life.folder, t0=t0, **view)
            if self.loading and c["mine"] and c["state"] == "open" and r.random() < 0.01:
                self.call_step(life, c["id"], "close", f"z{next(self.tags)}|".encode())
            elif self.loading and "counts" not in c and c.get("answers") and r.random() < 0.004:
                self.note("call_deleted", life=life.folder, id=c["id"], code=ask(life.folder, "DELETE", f"rollcalls/{c['id']}")[0])
            elif self.loading and "counts" not in c and r.random() < (0.25 if c.get("owed") else 0.01):
                self.call_step(life, c["id"], "answer", f"a{next(self.tags)}|".encode(), state="help" if r.random() < 0.15 else "safe", wait=r.choice(["queued", "saved", "delivered"]), timeout="2s")

    def view(self, life, c):
        people = self.table(life, c["id"]) if "counts" in c else None
        if c.get("stale"):  # it may have caught up while its rows were read
            c["stale"] = any(again.get("stale") for again in ask(life.folder, "GET", f"rollcalls/{c['id']}", limit=10)[1])
        return {k: c.get(k) for k in ("id", "mine", "text", "state", "owed", "delivery", "counts", "stale", "shared_by")} | {
            "answers": [[a.get("text", "")[:-1], a["state"], a.get("device")] for a in c.get("answers", [])], "people": people}

    def call_the_roll(self):
        for _ in range(3):
            self.nap(2, self.seconds / 3)
            life, tag = self.rnd.choice(self.devices_of(DESKS[0]) or self.devices_of(DESKS[1])), f"q{next(self.tags)}"
            to, t0 = self.everybody(life), self.t()
            code, lines = ask(life.folder, "POST", "rollcalls", json.dumps({"text": tag + "|", "to": to}).encode(), limit=20, id=tag)
            self.note("call_start", life=life.folder, t0=t0, tag=tag, to=to, code=code, id=lines[0].get("id") if lines else None)

    def search(self, life):
        words, t0 = self.rnd.choice([[self.rnd.choice(JOBS)], [self.rnd.choice(JOBS), self.rnd.choice(STATIONS)], [self.rnd.choice(STATIONS)]]), self.t()
        code, lines = ask(life.folder, "POST", "directory/search", q=" ".join(words).lower())
        self.note("found", life=life.folder, t0=t0, words=words, code=code, it=lines[0] if lines else None)

    def list_the_staff(self):
        """One person searches from all her devices as fast as she can, while the directory is killed again and again."""
        while self.loading:
            for _ in range(self.rnd.randint(3, 12)):
                self.search(self.rnd.choice(self.devices_of(self.names[3]) or [self.life[self.names[3]]])), self.nap(0.2, 1)
            with (life := self.life[DIRECTORY]).busy:
                self.upset(life.folder, self.rnd.choice(["kill"] + ["power"] * ("power" in self.faults)), lambda: self.start(life), [], 2)

    # Faults

    def wake_briefly(self):
        """A device writes with no link, cancels some of that, and stops. For a while after its start only datagrams pass, so a text that arrives then has left in one."""
        r = self.rnd
        while self.loading:
            self.nap(1, 5)
            life = self.life[r.choice(self.names[:16])] if r.random() < 0.5 else self.pick_life()
            if life.folder in self.web or not life.busy.acquire(blocking=False):
                continue
            if life.alive and self.loading:
                relays, at = [o for o in ip if o.startswith("c")], ip[life.folder]
                self.fault("wake", life.folder), self.sever(life.folder, relays, 1), self.end(life.folder, r.choice([signal.SIGKILL, signal.SIGTERM])), self.start(life)
                within(lambda: state(life.folder), 20)
                for _ in range(r.randint(1, 3)):
                    for line in self.request(life, self.plain(life, self.pick(), wait="queued", lookup="false")) or []:
                        if "pos" in line and r.random() < 0.2:
                            self.cancel(life, line["pos"])
                self.end(life.folder, r.choice([signal.SIGKILL, signal.SIGTERM]))
                sh(f"nft add element ip t no_tcp {{ {at} }}"), self.sever(life.folder, relays, -1)
                t0 = self.t()
                self.start(life), within(lambda: state(life.folder), 20), time.sleep(r.choice([0, 0, 0.05, 0.2, 2]))
                if crashes := r.random() < 0.5:  # a letter that has left must not be cancelled, whatever the crash has lost
                    (self.power_off([life.folder]), self.power_on([life.folder])) if "power" in self.faults and r.random() < 0.5 else self.end(life.folder)
                    self.sever(life.folder, relays, 1), self.start(life), within(lambda: state(life.folder), 20)
                for row in self.list_outbox(life, state="queued")[-3:]:
                    if row["pos"] in life.mine and r.random() < 0.6:
                        self.cancel(life, row["pos"])
                self.sever(life.folder, relays, -1) if crashes else time.sleep(1)
                self.note("only_datagrams", life=life.folder, t0=t0)
                sh(f"nft delete element ip t no_tcp {{ {at} }}"), self.fault("over", life.folder)
            life.busy.release()

    def take_cells_down(self):
        net, r = self.net, self.rnd
        while self.loading:
            self.nap(10, 30)
            with self.cell_lock[cell := r.choice(list(net.cells))]:
                if not self.loading or not (seats := list(net.cells.get(cell, []))):
                    continue
                how = r.choice(["killed", "cut", "two-and-restart"])
                self.fault("outage", cell, how=how)
                [sh(f"nft add element ip t dark {{ {ip[relay]} }}") if how == "cut" else self.end(relay) for relay in seats]
                if how == "two-and-restart":
                    net.relay(seats[0])
                self.nap(62, 62)
                self.note("outage_seen", cell=cell, says={life.folder: {k: s.get(k) for k in ("cell", "cells_down", "home_down")} for life in list(self.lives) if life.alive and (s := state(life.folder))})
                self.nap(12, 30), self.fault("ending", cell)
                if "lost-cell" in self.faults and r.random() < 0.5:
                    self.lose(cell)
                sh("nft flush set ip t dark"), [net.relay(relay) for relay in net.cells[cell] if relay not in running]
                [self.ready(relay) for relay in net.cells[cell]], self.fault("over", cell)

    def lose(self, cell):
        """The runbook for a seized cell."""
        with self.signing:
            self.fault("lost-cell", cell)
            [(self.end(relay), erase(relay)) for relay in self.net.cells[cell]]
            self.net.burn({old: f"{cell}-r{next(self.numbers)}" for old in self.net.cells[cell]})
            self.publish("--write-off", cell)
            with self.desk_lock:
                self.operator("driftwood-ops", "republish", *self.at_desk())

    def operate(self):
        """As in rig/run.py, but the signer is held from a signature until its roster is published, since `lose` signs too."""
        sign, publish = self.net.sign, self.publish

        def sign_alone(*args):
            self.signing.acquire()
            return sign(*args)

        def publish_and_leave(*flags):
            publish(*flags), self.signing.release()
        self.net.sign, self.publish = sign_alone, publish_and_leave
        super().operate()

    def offer_false_rosters(self):
        """Old rosters, rosters with one changed byte, and a newer one that another root has signed under the same network's name."""
        call("driftwood-root", "init", "--dir", "thief", "--network", "tideline", *Network.successors(Network, "t"), *SECRET)
        (WORK / "thief.toml").write_text((WORK / "plan.toml").read_text())
        call("driftwood-root", "sign", "--dir", "thief", "--plan", "thief.toml", "--out", "thief.roster", "--yes", *SECRET)
        while self.loading:
            self.nap(0.5, 3)
            call("driftwood-root", "renew", "--dir", "thief", "--out", "thief.roster", "--yes", *SECRET)
            life, kind = self.pick_life(), self.rnd.choice(["old", "altered", "foreign"])
            data = (WORK / {"old": self.net.first, "altered": self.published, "foreign": "thief.roster"}[kind]).read_bytes()
            data = re.sub(rb"(?m)^version (\d+)$", lambda v: b"version %d" % (int(v[1]) + 1), data) if kind == "altered" else data
            before = state(life.folder).get("version")
            self.note("offered", life=life.folder, kind=kind, version=int(re.search(rb"(?m)^version (\d+)$", data)[1]), before=before, code=ask(life.folder, "POST", "roster", data, limit=10)[0])

    # The run

    def prepare(self):
        """Those who will sleep connect once, so that their relays know that they read letters to many. Then a list shows by its bytes that it goes up once."""
        for name in self.sleepers:
            self.born(name, name, "first")
        self.dormant = [self.life[name] for name in [*self.sleepers, self.names[4] + "--3", self.names[7] + "--2"]]
        until(lambda: all(len(state(life.folder).get("connected") or []) > 1 for life in self.lives), 90, "all connect")
        founder = self.life[self.names[1]]
        team, members = f"all@{founder.name}", self.names + self.sleepers
        need(ask(founder.folder, "PUT", "teams/all", json.dumps({"members": [{"name": name} for name in members]}).encode())[0] == 200, "set-up: no team")
        self.teams[team] = self.names[:8] + [name for name in self.life if person(name) in self.names[:8]]
        sender = self.life[self.names[-2]]
        sent = lambda: int(re.search(r"eth0:(?: +\d+){8} +(\d+)", Path(f"/proc/{holder[sender.folder].pid}/net/dev").read_text())[1])
        need("letters-to-many yes" in (WORK / self.published).read_text(), "set-up: the roster lacks the line")
        for _ in range(4):  # the first ones bring keys and cards
            time.sleep(2)
            m, before = self.plain(sender, "", wait="saved") | {"how": "alert", "to": self.everybody(sender), "size": 500}, sent()
            self.request(sender, m)
            self.note("list_bytes", names=len(m["to"]), bytes=sent() - before)
        for life in self.dormant:
            life.busy.acquire(), self.fault("sleep", life.folder), self.end(life.folder, signal.SIGTERM)

    def conversations(self, life):
        """What the folder shows as written on her other devices."""
        shown = [m for c in ask(life.folder, "GET", "conversations")[1] for m in ask(life.folder, "GET", f"conversations/{c['id']}/messages")[1]]
        return [{"order": m["order"], "conversation": m["conversation"], **self.brief({"pos": 0} | m["incoming"])} for m in shown if "to" in m.get("incoming", {})]

    def go(self):
        self.signing = threading.RLock()
        self.prepare(), self.note("loading")
        for work in [self.load, self.courier, self.call_the_roll, self.list_the_staff] + [work for kinds, work in (
                ({"devices"}, self.shake_devices), ({"devices"}, self.shake_devices), ({"restore", "revoke", "add-device"}, self.change_phones), (OPERATIONS, self.operate),
                ({"wakes"}, self.wake_briefly), ({"outage"}, self.take_cells_down), ({"false-rosters"}, self.offer_false_rosters)) if kinds & self.faults]:
            self.spawn(work)
        for cell in list(self.net.cells) if "relays" in self.faults else []:
            self.spawn(self.shake_cell, cell)
        self.spawn(self.supervise, wait=False)
        time.sleep(self.seconds)
        self.loading = False
        self.note("calm")
        for thread in self.threads:
            thread.join(120)
        first_relays = {relay for relays in next(e for e in self.record if e["k"] == "roster")["cells"].values() for relay in relays}
        for life in self.dormant:
            if not first_relays & set(self.net.seated()):  # this network has no mirror, so she has no path
                attempt("driftwood", "roster", "import", "--dir", life.folder, self.published)
            self.start(life), self.fault("over", life.folder), life.busy.release()
        if any(e["k"] == "op" and e["code"] and e["args"][1] in ("revoke", "enrol") for e in self.record):
            self.operator("driftwood-ops", "republish", *self.at_desk())
        living = [life for life in self.lives if life.alive]
        reachable = {name for life in living for name in (life.name, person(life.name))}

        def waiting():
            time.sleep(2)
            return [m for life in living for m in ask(life.folder, "GET", "outbox", state="queued,saved")[1] if m.get("to") in reachable and not m.get("no_device")]
        self.note("rest", took=within(lambda: not waiting(), self.rest))
        time.sleep(int(os.environ.get("SETTLE", 45)))  # a sender may look for a new device half a minute later, and copies of a roll call come as slowly
        self.operator("driftwood-ops", "publish", "--dir", "desk", self.net.newest, "--wait", "--timeout", "60s")
        for life in living:
            self.fetch_files(life)
            t0, life.listed = self.t(), True
            for box in ("inbox", "outbox"):
                code, lines = ask(life.folder, "GET", box)
                self.note(box, life=life.folder, t0=t0, last=True, code=code, rows=[self.brief(m) for m in lines] if box == "inbox" else lines)
            self.note("final", life=life.folder, status=state(life.folder), gaps=ask(life.folder, "GET", "gaps")[1], help=ask(life.folder, "GET", "help")[1] * (life.name not in self.old), written_elsewhere=self.conversations(life),
                      calls=[self.view(life, c) for c in ask(life.folder, "GET", "rollcalls")[1] if "caller" in c])
        self.watching = False
        self.note_logged_errors()
        return list(self.record)
