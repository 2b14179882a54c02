"""The load of rig/recovering.py, with the requests that it leaves out: repeats by a later folder, texts that are given up, replies, places, read marks and searches."""
from known3_rig import FAST_CLOCK
from rig.recovering import *
import rig.run

skew = {}  # a folder -> the seconds by which its machine's clock is fast


def on_machine(name, program, *args, plain=rig.run.on):
    command = plain(name, program, *args)
    at = command.index(str(BIN / program))
    return command[:at] + [sys.executable, "-c", FAST_CLOCK, str(skew.get(name))] * bool(skew.get(name)) + command[at:]


rig.run.on = on_machine


class Repeating(Recovering):
    """Each busy name also has a script that sends numbered orders under keys. On a restored folder it repeats all since the backup, as on a standby."""

    def __init__(self, *args):
        self.orders = collections.defaultdict(list)
        super().__init__(*args)

    def born(self, name, folder, kind, **more):
        life = super().born(name, folder, kind, **more)
        self.spawn(self.list_gaps, life, wait=False)
        if "timers" in self.faults and name in self.names:
            self.spawn(self.keep_timers, life)
        if name in self.names[:4]:
            since = more["backup"][0] - 3 if kind == "restored" else self.t()
            self.spawn(self.dispatch, life, [o for o in self.orders[self.phone[folder]] if o["made"] > since])
        return life

    def start(self, life):
        """With `reboots` most starts are on a machine that has just booted, and with `clocks` each machine's clock may be wrong."""
        if "clocks" in self.faults and life.folder not in skew:
            skew[life.folder] = self.rnd.choice([0, 8, 45, 200, 3600, 86400]) * self.rnd.choice([-1, 1])
            self.note("skew", life=life.folder, seconds=skew[life.folder])
        if "reboots" in self.faults and not life.commands and self.rnd.random() < 0.7:
            (WORK / f"{life.folder}.boot").unlink(missing_ok=True), (WORK / f"{life.folder}.boot").write_text(f"{uuid.uuid4()}\n")
        super().start(life)

    def wake_briefly(self, name):
        while self.loading:
            self.nap(0.3, 4)
            with (life := self.life[name]).busy:
                if life.alive and self.loading:
                    self.upset(life.folder, self.rnd.choice(["stop", "stop", "kill"]), lambda: self.start(life), [], 15)

    def go(self):
        for name in self.names[1::2] if "wakes" in self.faults else []:
            self.spawn(self.wake_briefly, name)
        return super().go()

    def after_listings(self, living):
        """A folder that has seen a copy of itself leaves another store's files alone for a day. So its clock is put forward, and they must then come."""
        listed, shown = len(self.record), []
        waiting = [m for life in living for m in ask(life.folder, "GET", "outbox", state="saved")[1] if m.get("attachments") or m.get("erased")] + self.left_by_lost_senders()
        for life in [life for life in living if state(life.folder).get("copied")]:
            if ids := {m["id"] for m in waiting if m["to"] == life.name}:
                life.dark, skew[life.folder] = True, skew.get(life.folder, 0) + 25 * 3600
                [(p.kill(), p.wait()) for p in list(life.commands)], self.end(life.folder, signal.SIGTERM), self.start(life)
                files = {(id, 0): {"state": "pending"} for id in ids}
                within(lambda: time.sleep(1) or self.look_a_day_later(life, files), 150)
                shown += [{"life": life.folder, "id": id, "n": n, **f} for (id, n), f in files.items()]
        self.record[listed:] = [e for e in self.record[listed:] if e["k"] in ("died", "rig")]  # the other checks end at the listings
        for f in shown:
            self.note("a_day_later", **f)

    def left_by_lost_senders(self):
        """Saved messages of destroyed folders, of which only a destroyed folder has the text, and nobody has some file."""
        name = lambda e: e["life"].split("+")[0]
        had = {(e["tag"], name(e), e["n"]) for e in self.record if e["k"] == "decline" or e["k"] == "file" and e["code"] == 200}
        shown = [(e, m) for e in self.record if e["k"] in ("read", "inbox") for m in e.get("rows", [e.get("it")]) if m.get("attachments")]
        had |= {(m["tag"], name(e), n) for e, m in shown for n, f in enumerate(m["attachments"]) if f["state"] == "complete"}
        left = {(m["id"], name(e)) for e, m in shown if e["life"] in buried and any((m["tag"], name(e), n) not in had for n in range(len(m["attachments"])))}
        left -= {(m["id"], name(e)) for e, m in shown if e["life"] not in buried}
        return [m for e in self.record if e["k"] == "outbox" and not e["last"] for m in e["rows"] if m.get("state") == "saved" and (m["id"], m["to"]) in left]

    def look_a_day_later(self, life, files):
        """Returns whether none is pending. It keeps what it has seen, since a timed message soon goes again."""
        for m in [m for m in ask(life.folder, "GET", "inbox", max_body=0)[1] if (m.get("id"), 0) in files]:
            for n, f in enumerate(m.get("attachments", [])):
                if files.get((m["id"], n), {"state": "pending"})["state"] == "pending":
                    path = f"inbox/{m['pos']}/attachments/{n}"
                    raw(life.folder, "POST", path + "/fetch")
                    files[m["id"], n] = {"state": f["state"], "marked": m.get("may_repeat"), "sha": sha(raw(life.folder, "GET", path)[1])}
        return all(f["state"] != "pending" for f in files.values())

    def keep_timers(self, life):
        """Sets timers that outlast the run, and notes when the device first shows each, whoever set it."""
        known = set()
        while life.alive and self.loading:
            self.nap(1, 3)
            if self.rnd.random() < 0.03 and (to := self.pick()) != life.name:
                self.note("timer", life=life.folder, to=to)
                ask(life.folder, "PUT", f"conversations/{to}/timer", limit=10, expires_in="48h")
            for c in [c for c in ask(life.folder, "GET", "conversations", limit=10)[1] if c.get("shared_timer") and c["id"] not in known]:
                known.add(c["id"]), self.note("timer_shown", life=life.folder, to=c["id"])

    def list_gaps(self, life):
        """A folder that is lost has no last listing of them."""
        while life.alive and self.watching and life.kind != "courier":
            t0 = self.t()
            code, gaps = ask(life.folder, "GET", "gaps", limit=10)
            if code == 200 and (gaps or life.kind != "first"):
                self.note("gaps", life=life.folder, t0=t0, gaps=gaps, links=len(state(life.folder).get("connected") or []))
            time.sleep(3)

    def dispatch(self, life, owed):
        r = self.rnd
        while life.alive and (owed or self.loading):
            if not owed:
                self.nap(0.2, 2)
                tag = f"o{next(self.tags)}"
                files = [[f"{tag}.bin", r.choice([5000, 150_000, 700_000])]] * (r.random() < 0.25)
                owed = [{"tag": tag, "made": self.t(), "from": life.name, "to": self.pick(), "size": r.choice([40, 40, 40, 9000, 300_000]), "files": files}]
                self.orders[self.phone[life.folder]] += owed
                self.note("order", life=life.folder, sums=[sha(random.Random(name).randbytes(size)) for name, size in files], **owed[0])
            o, t0 = owed[0], self.t()
            tokens = self.upload(life, o)
            code, lines = (0, []) if tokens is None else ask(life.folder, "POST", "send", text_of(o["tag"], o["size"]), to=o["to"], id=o["tag"], wait="queued", lookup="false",
                                                             **({"attach": ",".join(tokens)} if tokens else {}))
            if code:
                self.note("ordered", life=life.folder, t0=t0, tag=o["tag"], code=code, it=lines[0] if lines else {})
            if code in (200, 202, 400, 409) or not self.loading and code:
                owed = owed[1:]
            else:
                time.sleep(0.5)

    def compose(self, life, *args):
        m = super().compose(life, *args)
        if m["how"] == "send" and self.rnd.random() < 0.1:
            m["query"]["location"] = f"{self.rnd.randint(-89, 89)}.25,{self.rnd.randint(-179, 179)}.5"
        if m["how"] == "send" and life.read and self.rnd.random() < 0.1:
            m["query"]["reply_to"] = life.read[-1]["id"]
        return m

    def cancel(self, life, pos):
        t0 = self.t()
        code, lines = ask(life.folder, "POST", f"outbox/{pos}/give-up")
        self.note("cancel", life=life.folder, t0=t0, pos=pos, code=code, lines=lines)
        if life.read and self.rnd.random() < 0.3:
            ask(life.folder, "POST", f"conversations/{life.read[-1]['conversation']}/read")

    def note(self, what, /, **fields):
        super().note(what, **fields)
        if what == "event" and fields["kind"] == "outgoing" and (it := fields["it"])["state"] == "delivered" and it.get("attachments") and it["to"] in self.life:
            self.spawn(self.look_at_files, self.life[it["to"]], it, wait=False)

    def look_at_files(self, life, sent):
        t0 = self.t()
        for m in ask(life.folder, "GET", "inbox", limit=10, max_body=0)[1]:
            if m.get("id") == sent["id"]:
                self.note("when_delivered", life=life.folder, t0=t0, sent=sent, it=m)

    def read_again(self, life, box, messages):
        super().read_again(life, box, messages)
        for m in [m for m in messages if box == "inbox" and "body" in m and "expires" not in m and "rollcall" not in m][-10:]:
            code, found = ask(life.folder, "GET", "search", q=m["body"].split("|")[0], max_body=0)
            self.note("search", life=life.folder, pos=m["pos"], code=code, found=[f.get("incoming", {}).get("pos") for f in found])
