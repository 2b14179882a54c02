"""The load of rig/repeating.py, in which every second name lives in a camp whose uplink comes and goes, and folders get new keys."""
from rig.repeating import *
import reports3_rig


class Camping(Repeating):
    """Its own kinds of fault are camp, carrier, lender, sticks, bridges and passphrases. The carrier and the lender are campers too."""

    def __init__(self, seed, seconds, cells, devices, faults, *args):
        sh("ip link add wifi type bridge mcast_snooping 0 && ip link set wifi up")
        self.code, self.plugged, self.adapters, self.away, self.sites = None, {}, itertools.count(10), set(), None
        if "passphrases" in faults:
            os.environ["DRIFTWOOD_PASSPHRASE_FILE"] = str(WORK / "passphrase")
        sh("nft -f -", """table ip t { set dark { type ipv4_addr; }
          chain no_uplink { type filter hook forward priority 2; ip saddr @dark drop; ip daddr @dark drop; }
          set blocked { type ipv4_addr; }; set sites { type ipv4_addr; }
          chain block { type filter hook forward priority 3; ip saddr @blocked ip daddr != @sites drop; }; }""")
        super().__init__(seed, seconds, cells, devices, faults, *args)

    def camps(self, name):
        return "camp" in self.faults and name in self.names[::2] + self.names[1:2]

    def bridged(self, name):
        return "bridges" in self.faults and name in self.names[:2] + self.names[3::2]

    def role(self, name):
        return next((role for role, at in (("carrier", 4), ("lender", 6)) if role in self.faults and name == self.names[at]), None)

    def born(self, name, folder, kind, **more):
        if self.camps(name) and kind != "restored":
            self.code = self.code or call("driftwood", "camp", "new", "--dir", folder)
            call("driftwood", "camp", "join", self.code, "--dir", folder)
        if self.bridged(name) and kind != "restored":
            with self.desk_lock:
                self.sites = self.sites or reports3_rig.Sites(self.net)
                call("driftwood", "bridge", "add", self.link(name), "--dir", folder)
        return super().born(name, folder, kind, camper=self.camps(name), role=self.role(name), **more)

    def link(self, name):
        """A deal fails while the name's cell is down, or if a roster is published meanwhile."""
        for _ in range(30):
            with contextlib.suppress(SystemExit):
                return self.sites.link(name)
            time.sleep(2)
        return self.sites.link(name)

    def start(self, life):
        if self.camps(life.name) and self.plugged.get(life.folder, (None,))[0] is not holder[life.folder]:
            n = next(self.adapters)
            self.plugged[life.folder] = holder[life.folder], f"ap{n}"
            sh(f"ip link add ap{n} type veth peer name wlan0 netns {holder[life.folder].pid} && ip link set ap{n} master wifi up && "
               f"nsenter -t {holder[life.folder].pid} -n sh -c 'ip addr add 192.168.{n // 200}.{1 + n % 200}/22 dev wlan0; ip link set wlan0 up'")
        super().start(life)
        if role := self.role(life.name):
            path, body = ("courier", None) if role == "carrier" else ("lending", b'{"cap": 2000000000}')
            self.spawn(within, lambda: not life.alive or ask(life.folder, "PUT", path, body, 5)[0] == 200, 30, wait=False)

    def uplinks(self, names, work):
        for life in [life for life in self.lives if life.name in names and life.alive and (life.folder in self.away) == work]:
            sh(f"nft {'delete' if work else 'add'} element ip t dark {{ {ip[life.folder]} }}")
            (self.away.discard if work else self.away.add)(life.folder)
            self.note("uplink", life=life.folder, works=work)

    def wifi(self, name, works):
        with contextlib.suppress(subprocess.CalledProcessError):  # a power cut has taken the adapter
            sh(f"ip link set {self.plugged[self.life[name].folder][1]} {'master wifi' if works else 'nomaster'} 2>/dev/null")

    def outages(self):
        """The camp loses its uplink. Its carrier then goes to town and back, and its lender has an uplink now and then."""
        campers, r = [name for name in self.names if self.camps(name)], self.rnd
        carriers, lenders = ([name for name in campers if self.role(name) == role] for role in ("carrier", "lender"))
        while self.loading:
            self.nap(4, 15)
            end = now() + r.uniform(25, 80)
            while self.loading and now() < end:
                self.uplinks(campers, False), self.nap(4, 12)
                travellers = carriers if r.random() < 0.7 else []
                [self.wifi(name, False) for name in travellers], self.uplinks(travellers + lenders * (r.random() < 0.4), True), self.nap(8, 22)
                self.uplinks(travellers, False), [self.wifi(name, True) for name in travellers]
            self.uplinks(campers, True)

    def blocks(self):
        """The devices that have bridges can reach nothing else for a while."""
        sh("nft add element ip t sites { %s }" % ", ".join(ip[site] for site in reports3_rig.SITES))
        while self.loading:
            self.nap(3, 15)
            for _ in range(self.rnd.randint(6, 18)):  # a new folder has a new address
                sh("nft add element ip t blocked { %s }" % ", ".join(ip[life.folder] for life in self.lives if self.bridged(life.name))), self.nap(5, 5)
                self.note("ways", ways=[state(self.life[name].folder).get("way") for name in self.names if self.bridged(name)])
            sh("nft flush set ip t blocked")

    def shake_bridges(self):
        """One bridge or its gate at a time is paused or cut off."""
        while self.loading:
            self.nap(3, 15)
            self.upset("gate-" + self.rnd.choice(reports3_rig.SITES), self.rnd.choice(["pause", "cut", "partial-cut"]), None, list(ip), 25)

    def inquire(self):
        """The operator asks who is behind, who held the roster of each burn, and who is revoked."""
        while self.loading:
            self.nap(2, 6)
            version = [e["version"] for e in self.record if e["k"] == "roster"][-1]
            burned = [e["who"] for e in self.record if e["k"] == "fault" and e["what"] == "burn"]
            for question in [["devices", "--behind", version], ["revocations"]] + [["evidence", relay] for relay in self.rnd.sample(burned, min(1, len(burned)))]:
                t0, done = self.t(), subprocess.run([BIN / "driftwood-ops", *map(str, question), "--dir", self.desk, "--roster", self.published, "--json", "--patience", "2s", *SECRET],
                                                    cwd=WORK, stdin=subprocess.DEVNULL, capture_output=True, text=True)
                self.note("inquiry", t0=t0, question=question, code=done.returncode, said=done.stderr[-400:], lines=[json.loads(line) for line in done.stdout.splitlines()])

    def consult(self):
        """Users ask the doctor, and look who has their posts."""
        while self.loading:
            self.nap(0.5, 3)
            if (life := self.pick_life()).folder in running:
                self.spawn(self.command, life, "doctor", "--json")
                for post in {m["post"] for m in ask(life.folder, "GET", "outbox", limit=10)[1][-40:] if "post" in m}:
                    t0, (code, lines) = self.t(), ask(life.folder, "GET", f"posts/{post}", limit=10)
                    self.note("post", life=life.folder, t0=t0, code=code, it=lines[0] if code == 200 else None)

    def stick(self):
        """A stick goes from a few campers to town, and back to them."""
        file = WORK / f"stick{next(self.numbers)}.pouches"
        while self.loading:
            campers = [name for name in self.names if self.camps(name)]
            for name in self.rnd.sample(campers[:5], 3) + [self.rnd.choice([name for name in self.names if name not in campers])]:
                self.nap(0.2, 2)
                if self.loading and (life := self.life[name]).folder in running:
                    self.command(life, "pouches", "swap", file, "--json")

    def command(self, life, *args):
        t0 = self.t()
        with life.spawning:
            if not life.alive or life.dark:
                return
            p = subprocess.Popen(inside(life.folder, *args), cwd=WORK, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            life.commands.add(p)
        said = p.communicate()[0].decode()
        life.commands.discard(p)
        self.note("command", life=life.folder, t0=t0, verb=args[0], code=p.returncode, said=said[-500:])

    def new_keys(self):
        """Each change encrypts the whole folder afresh, and half of them are cut short."""
        r = self.rnd
        while self.loading:
            self.nap(0.5, 4)
            with (life := self.pick_life()).busy:
                if life.alive and self.loading:
                    self.spawn(self.command, life, "passphrase", "--new-passphrase-file", "passphrase")
                    time.sleep(r.uniform(0.1, 1.2))
                    if r.random() < 0.5:
                        self.upset(life.folder, r.choice(["kill"] + ["power"] * ("power" in self.faults)), lambda: self.start(life), [], 3)

    def go(self):
        for kind, work in (("camp", self.outages), ("sticks", self.stick), ("sticks", self.stick), ("passphrases", self.new_keys),
                           ("bridges", self.blocks), ("bridges", self.shake_bridges), ("burn", self.inquire), ("devices", self.consult)):
            if kind in self.faults:
                self.spawn(work)
        return super().go()


class UpgradingCamp(Camping, Upgrading):
    pass
