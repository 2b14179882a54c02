"""A load of every kind of request on a real network under faults, and a record of all that was said.

Run(...).go() makes the record, and check/promises.py judges it. A *life* is one folder of a name, from its enrolment, restore or copy to its end.
Power cuts and full disks need loop devices, and mkfs for the FILE_SYSTEM (ext4, xfs or btrfs).
"""
from disks import *
import base64, collections, contextlib, fcntl, hashlib, re, struct, traceback, uuid
import field

now = time.monotonic
OPERATIONS = {"burn", "renew", "empty-disk", "old-disk", "cells", "succession", "move-cell", "lapse", "retire-enroller", "disown-enroller", "damage-relay"}
PHONE_CHANGES = {"restore", "restore-pair", "put-back", "copy", "replace", "revoke", "wipe"}
BROKEN = (OSError, http.client.HTTPException, ValueError)
buried = set()  # These folders get no request, since the command that lists one serves the API meanwhile, and would store mail behind its listing.


def sha(data):
    return hashlib.sha256(data).hexdigest()[:16]


def text_of(tag, size, binary=False):
    head = f"{tag}|".encode()
    noise = random.Random(tag).randbytes(max(0, size - len(head)))
    return head + (noise if binary else base64.b64encode(noise)[:len(noise)])


def bytes_of(message):
    return message["body"].encode() if "body" in message else base64.b64decode(message.get("body_base64", ""))


def opened(folder, method, path, body=None, limit=70, **query):
    c = http.client.HTTPConnection("localhost", timeout=limit)
    c.sock = socket.socket(socket.AF_UNIX)
    try:
        c.sock.settimeout(limit)
        c.sock.connect(str(WORK / folder / "local/api.sock"))
        if folder in buried:
            raise ConnectionRefusedError(folder)
        c.request(method, "/v1/" + path + ("?" + urlencode(query) if query else ""), body)
        return c, c.getresponse()
    except BaseException:
        c.close()
        raise


def raw(folder, method, path, body=None, limit=70, **query):
    """(HTTP status, bytes), or (0, why) if there was no whole answer."""
    try:
        c, answer = opened(folder, method, path, body, limit, **query)
        try:
            return answer.status, answer.read()
        finally:
            c.close()
    except BROKEN as error:
        return 0, repr(error).encode()


def ask(folder, method, path, body=None, limit=70, **query):
    """(HTTP status, lines). The status is 0 if the answer broke off, and the lines are those that had come."""
    try:
        c, answer = opened(folder, method, path, body, limit, **query)
        try:
            return answer.status, [json.loads(line) for line in answer.read().splitlines()]
        finally:
            c.close()
    except http.client.IncompleteRead as error:
        return 0, [json.loads(line) for line in error.partial.split(b"\n")[:-1]]
    except BROKEN:
        return 0, []


def inside(folder, *args):
    return on(folder, "driftwood", *args, "--dir", folder)


def on(name, program, *args):
    """The command that runs a program on a machine. One that has lost power has a new boot id."""
    boot = WORK / f"{name}.boot"
    rebooted = ["unshare", "-m", "sh", "-c", f'mount --bind {boot} /proc/sys/kernel/random/boot_id && exec "$@"', "sh"] if boot.exists() else []
    return ["nsenter", "-t", str(holder[name].pid), "-n", *rebooted, str(BIN / program), *map(str, args)]


def launch(name, program, *args):
    running[name] = subprocess.Popen(on(name, program, *args), cwd=WORK, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=open(WORK / f"{name}.log", "a"))


field.launch = launch
mounted = set()
FILE_SYSTEM = os.environ.get("FILE_SYSTEM", "ext4")
MKFS, SMALLEST = {"ext4": ("mkfs.ext4 -q -m 0 -b 4096 -i 16384 -J size=4", 0), "xfs": ("mkfs.xfs -q", 320), "btrfs": ("mkfs.btrfs -q -m single", 320)}[FILE_SYSTEM]
MOUNT = "mount -o loop" + {"ext4": ",noinit_itable", "xfs": ",nouuid", "btrfs": ""}[FILE_SYSTEM]


def own_disk(name, megabytes):
    """Makes a folder an empty file system, in this run's mount namespace."""
    sh(f"cd {WORK} && mkdir {name} && truncate -s {max(megabytes, SMALLEST)}M {name}.img && {MKFS} {name}.img && {MOUNT} {name}.img {name} && "
       f"rm -rf {name}/lost+found && chmod 700 {name} && sync -f {name}")
    mounted.add(name)


def freeze_disk(name):
    """From now on nothing reaches the disk, not even its journal: all that is not synced is lost (EXT4_IOC_SHUTDOWN, NOLOGFLUSH)."""
    fd = os.open(WORK / name, os.O_RDONLY)
    try:
        need(name in mounted and sh(f"findmnt -no SOURCE -M {WORK / name}").startswith("/dev/loop") and os.fstat(fd).st_dev != os.stat(WORK).st_dev, "not a loop disk of this run")
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
    finally:
        os.close(fd)


def mount_again(name):
    subprocess.run(f"cd {WORK} && umount -l {name}; mv {name}.img {name}.dead && cp --sparse=always {name}.dead {name}.img && rm {name}.dead", shell=True, check=True)
    sh(f"cd {WORK} && {MOUNT} {name}.img {name}")  # a copy, since another program may still hold the dead one


def erase(name):
    if name in mounted:
        mounted.discard(name), sh(f"umount -l {WORK / name}; rm {WORK / name}.img")
    shutil.rmtree(WORK / name, ignore_errors=True)


atexit.register(lambda: [erase(name) for name in list(mounted)])


def fill(name, leave):
    """Another program takes all the room but so many bytes. Returns its file."""
    filler = WORK / name / "film"
    with open(filler, "wb", buffering=0) as file:
        size, step = 0, 1 << 30
        while step >= 4096:
            try:
                os.posix_fallocate(file.fileno(), size, step)
                size += step
            except OSError:
                file.truncate(size)
                step //= 2
        file.truncate(max(0, size - leave))
    return filler


class Farm(Site):
    """A Site whose relays and devices may each have a disk."""

    def __init__(self, cells, devices, disks):
        self.disks = disks
        super().__init__(cells, devices)

    def room(self, name, megabytes=160):
        if self.disks:
            own_disk(name, megabytes)

    def new_relay(self, name, at=None):
        self.room(name, 2500)
        return super().new_relay(name, at)

    def enrol(self, names, *flags, **more):
        for name in names:
            self.room(name)
        super().enrol(names, *flags, **more)

    def relay(self, name):
        launch(name, "driftwood-relay", "run", "--dir", name, "--metrics", ":9443", "--roster", self.first)


class Life:
    def __init__(self, name, folder, kind, reader):
        self.name, self.folder, self.kind, self.reader = name, folder, kind, reader  # reader: whose cursor its script keeps
        self.alive, self.dark, self.damaged, self.busy, self.commands = True, False, False, threading.Lock(), set()
        self.spawning = threading.Lock()  # no command starts once `alive` is false
        self.upgrading = False  # its `inbox --follow` is being ended, and then goes on from its cursor
        self.listed = False  # its last listing has begun, and the record of what it reads ends there
        self.files, self.read, self.backups, self.done, self.mine, self.twin = {}, [], [], [], set(), None


class Run:
    revoking = ()  # more flags for the command

    def __init__(self, seed=1, seconds=120, cells=3, devices=36, faults=(), rate=40, couriers=10, pace=1.0, rest=150):
        self.rnd, self.seconds, self.faults, self.rate, self.pace, self.rest = random.Random(seed), seconds, set(faults), rate, pace, rest
        self.record, self.tags, self.began = [], itertools.count(1), now()
        self.names = [f"n{seed}x{i:02}" for i in range(devices)]
        self.weights = [1 / (i + 1) ** 1.1 for i in range(devices)]
        self.couriers = [f"k{seed}x{i:02}" for i in range(couriers if "courier" in self.faults else 0)]
        self.sleepers = [f"n{seed}z{i:02}" for i in range(8 if "sleepers" in self.faults else 0)]  # off until the load has ended
        self.net = Farm(cells, self.names + self.couriers + self.sleepers, bool(self.faults & {"power", "full"}))
        sh("nft -f -", """table ip t { set lossy { type ipv4_addr; }
          chain loss { type filter hook forward priority 1; ip saddr @lossy numgen random mod 100 < 12 drop; ip daddr @lossy numgen random mod 100 < 12 drop; }; }""")
        self.loading, self.watching, self.threads = True, True, []
        self.life, self.cursor, self.lives, self.teams, self.sent = {}, {}, [], {}, collections.deque(maxlen=400)
        self.cell_lock, self.numbers, self.leaving = collections.defaultdict(threading.Lock), itertools.count(1), []
        self.copy_ended = 0
        self.desk, self.desk_lock = "desk", threading.Lock()
        self.cuts, self.callers = collections.Counter(), self.names[0:6:2]
        self.note("roster", version=1, cells=self.net.cells, at=self.t())
        for name in self.names:
            self.born(name, name, "first")
        for name in self.names:
            until(lambda: len(state(name).get("connected") or []) >= 2, 60, f"{name} runs")

    # The record

    def t(self):
        return round(now() - self.began, 4)

    def note(self, what, /, **fields):
        self.record.append(json.loads(json.dumps({"k": what, "t": self.t(), **fields})) if what == "roster" else {"k": what, "t": self.t(), **fields})

    def note_logged_errors(self):
        for path in WORK.glob("*.log"):
            if bad := [line[:400] for line in path.read_text(errors="replace").splitlines() if "level=ERROR" in line or line.startswith(("panic", "fatal"))]:
                self.note("log", who=path.stem, lines=bad[:5], count=len(bad))

    def guarded(self, work, *args):
        try:
            work(*args)
        except BaseException:
            self.note("rig", error=traceback.format_exc())

    def spawn(self, work, *args, wait=True):
        thread = threading.Thread(target=self.guarded, args=(work, *args), daemon=True)
        thread.start()
        if wait:
            self.threads.append(thread)

    def nap(self, low, high):
        end = now() + self.rnd.uniform(low, high)
        while self.loading and now() < end:
            time.sleep(min(0.2, max(0, end - now())))

    def operator(self, program, *args):
        t0 = self.t()
        code, said = attempt(program, *args)
        self.note("op", t0=t0, args=[program, *map(str, args)], code=code, said=said[-1500:])
        return code, said

    # Devices

    def born(self, name, folder, kind, **more):
        beside = self.life[name] if more.get("how") == "copy" else None
        life = Life(name, folder, kind, folder if beside else self.life[name].reader if name in self.life else name)
        if beside:
            beside.twin = life
        else:
            self.life[name] = life
        life.files = {m["pos"]: (m, set(range(len(m["attachments"])))) for m in more.get("inbox", []) if m.get("attachments")}
        self.lives.append(life)
        self.note("born", name=name, life=folder, kind=kind, **more)
        self.start(life)
        for work in (self.watch, self.follow, self.chores, self.roll_calls) + (self.follow_by_command,) * ("commands" in self.faults and name in self.names[:9:2]):
            self.spawn(work, life, wait=False)
        return life

    def start(self, life):
        metered = "metered" in self.faults and life.name in self.names[::2]  # its user asks for larger files one by one, and for the rest at the end
        launch(life.folder, "driftwood", "run", "--dir", life.folder, *["--fetch-limit", "20kB"] * metered)

    def supervise(self):
        """Starts a program again that has ended by itself, as a service manager would."""
        while self.watching:
            time.sleep(1)
            for life in [life for life in self.lives if life.alive and life.busy.acquire(blocking=False)]:
                if life.alive and (p := running.get(life.folder)) and p.poll() is not None and self.watching:
                    self.end(life.folder), self.start(life)
                life.busy.release()
            for cell, seats in list(self.net.cells.items()):
                if self.cell_lock[cell].acquire(blocking=False):
                    for relay in seats:
                        if (p := running.get(relay)) and p.poll() is not None:
                            self.end(relay), self.net.relay(relay)
                    self.cell_lock[cell].release()

    def end(self, process, how=signal.SIGKILL):
        if p := running.pop(process, None):
            if p.poll() is not None:
                self.note("died", who=process, code=p.returncode, log=log(process)[-1500:])
            p.send_signal(how)
            p.send_signal(signal.SIGCONT)
            try:
                p.wait(40)
            except subprocess.TimeoutExpired:
                self.note("died", who=process, code="did not stop within 40 s of SIGTERM", log=log(process)[-1500:])
                p.kill(), p.wait()

    def boxes(self, folder):
        """What a folder holds that no program runs: box -> (exit status, remarks, rows)."""
        found = {}
        for box in ("inbox", "outbox"):
            done = subprocess.run([BIN / "driftwood", box, "--dir", folder, "--json"], cwd=WORK, capture_output=True, stdin=subprocess.DEVNULL)
            lines = [json.loads(line) for line in done.stdout.splitlines()]
            found[box] = done.returncode, done.stderr.decode()[-300:], [self.brief(m) for m in lines] if box == "inbox" else lines
        return found

    def bury(self, life, wiped=False):
        """Destroys a folder, after noting what was in it."""
        with life.spawning:
            life.alive = False
        buried.add(life.folder)
        if (p := running.pop(life.folder, None)) and p.poll() is not None and not wiped:
            self.note("died", who=life.folder, code=p.returncode, log=log(life.folder)[-1500:])
        programs = [p] * bool(p) + list(life.commands)
        [p.kill() for p in programs]
        killed = self.t()  # a busy disk can keep a program for seconds more, in which it sends nothing
        [p.wait() for p in programs]
        self.note("buried", life=life.folder, wiped=wiped, killed=killed)
        for box, (code, said, held) in ({} if wiped else self.boxes(life.folder)).items():
            self.note(box, life=life.folder, last=False, code=code, said=said, rows=held)
        erase(life.folder)

    def brief(self, m):
        if "pos" not in m:
            return m
        body = bytes_of(m)
        tag = re.match(rb"(?:[A-Za-z ]+: )?([a-z]\d+)\|", body)  # an answer to a roll call has a word in front
        return {**{k: v for k, v in m.items() if not k.startswith("body")}, "tag": tag[1].decode() if tag else body[:20].decode("latin1"), "sha": sha(body)}

    def watch(self, life):
        while life.alive and self.watching:
            try:
                t0 = self.t()
                c, answer = opened(life.folder, "GET", "events", limit=None, max_body=0)
                first, last = True, None
                try:
                    for line in answer:
                        e = json.loads(line)
                        kind = e.get("event")
                        if kind == "status":
                            s = {k: v for k, v in e["status"].items() if k in ("version", "can_send", "cause", "cut_off", "revoked", "alarm", "restored", "copied", "damage", "expired", "connected", "clock_wrong", "room_wanted") + ("inbox_pos",) * first}
                            if s != last:
                                self.note("status", life=life.folder, t0=t0, first=first, **(last := s))
                        elif kind in ("outgoing", "gap", "expired"):
                            self.note("event", life=life.folder, t0=t0, kind=kind, it=e[kind])
                        elif kind == "incoming":
                            self.note("came", life=life.folder, t0=t0, pos=e[kind]["pos"])
                        elif "error" in e:
                            self.note("event", life=life.folder, t0=t0, kind="error", it=e)
                        if first:
                            first = False
                            self.spawn(self.list_outbox, life, wait=False)
                finally:
                    c.close()
            except BROKEN:
                pass
            time.sleep(0.1)

    def list_outbox(self, life, **query):
        t0 = self.t()
        _, lines = ask(life.folder, "GET", "outbox", **(query or {"state": "queued,saved"}))
        lines = [m for m in lines if "pos" in m]
        if lines:
            self.note("listed", life=life.folder, t0=t0, rows=[{k: m.get(k) for k in ("pos", "id", "to", "state", "reason", "erased", "unsaved")} for m in lines])
        return lines

    def follow(self, life):
        """The script of API-7: one cursor for a name, whatever happens to its folder."""
        while life.alive and self.watching:
            cursor = self.cursor.get(life.reader)
            try:
                c, answer = opened(life.folder, "GET", "inbox", limit=None, follow="true", **({"cursor": cursor} if cursor else {}))
                try:
                    for line in answer:
                        m = json.loads(line)
                        if not life.alive or life.listed:
                            return
                        if "error" in m:
                            self.note("read_error", life=life.folder, after=cursor, it=m)
                            if m["code"] == "void_position":
                                self.cursor[life.reader] = None
                            break
                        m = self.brief(m)
                        self.note("read", life=life.folder, it=m)
                        self.cursor[life.reader] = m["cursor"]
                        life.read.append(m)
                        if m.get("attachments"):
                            life.files[m["pos"]] = m, set(range(len(m["attachments"])))
                finally:
                    c.close()
            except BROKEN:
                pass
            time.sleep(0.1)

    def follow_by_command(self, life, cursor=None):
        """`inbox --follow` holds the folder whenever `run` does not."""
        p = subprocess.Popen(inside(life.folder, "inbox", "--follow", "--json", *["--cursor", cursor] * bool(cursor)), cwd=WORK, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=open(WORK / f"{life.folder}.follow.log", "a"))
        life.commands.add(p)
        self.note("follower", life=life.folder)
        for line in p.stdout:
            if line.endswith(b"\n"):
                m = json.loads(line)
                cursor = m.get("cursor", cursor)
                self.note("printed", life=life.folder, pos=m.get("pos"))
        if p.wait() != -signal.SIGKILL and life.alive and "has been wiped" not in log(f"{life.folder}.follow"):
            self.note("died", who=f"inbox --follow at {life.folder}", code=p.returncode, log=log(f"{life.folder}.follow")[-500:])
        elif life.upgrading and not life.damaged:
            within(lambda: not life.dark, 60)
            life.upgrading = False
            if life.alive:
                self.follow_by_command(life, cursor)

    def fetch_files(self, life):
        for pos, (m, left) in list(life.files.items()):
            for n in list(left):
                if self.loading and self.rnd.random() < (0.002 if "metered" in self.faults else 0.05):
                    code, _ = raw(life.folder, "DELETE", f"inbox/{pos}/attachments/{n}")
                    self.note("decline", life=life.folder, pos=pos, n=n, tag=m["tag"], code=code)
                if "metered" in self.faults and (not self.loading or self.rnd.random() < 0.02):
                    raw(life.folder, "POST", f"inbox/{pos}/attachments/{n}/fetch")
                t0 = self.t()
                code, data = raw(life.folder, "GET", f"inbox/{pos}/attachments/{n}")
                why = json.loads(data).get("code") if code >= 400 else None
                if code and why not in ("incomplete", "stopped") and self.watching:  # once it ends, every message is deleted
                    self.note("file", life=life.folder, t0=t0, pos=pos, n=n, tag=m["tag"], code=code, why=why, sha=sha(data), said=data[:200].decode() if why else "")
                    left.discard(n)
            if not left:
                life.files.pop(pos, None)

    def chores(self, life):
        r = self.rnd
        while life.alive and self.watching:
            time.sleep(r.uniform(0.5, 1.5))
            self.fetch_files(life)
            if not self.loading or not life.alive:
                continue
            t0, dice = self.t(), r.random()
            if dice < 0.15 and life.read:
                m = life.read.pop(r.randrange(max(0, len(life.read) - 20), len(life.read)))
                code, lines = ask(life.folder, "DELETE", f"inbox/{m['pos']}")
                self.note("delete", life=life.folder, t0=t0, box="inbox", pos=m["pos"], tag=m["tag"], code=code, lines=lines)
            elif dice < 0.25 and life.done:
                pos = life.done.pop(r.randrange(max(0, len(life.done) - 20), len(life.done)))
                code, lines = ask(life.folder, "DELETE", f"outbox/{pos}")
                self.note("delete", life=life.folder, t0=t0, box="outbox", pos=pos, code=code, lines=lines, text=self.text_left(life, pos))
                if code == 200:
                    self.ask_if_left(life, pos)
            elif dice < 0.35:
                text = f"d{next(self.tags)}|" * r.choice([1, 1, 9000])
                code, _ = ask(life.folder, "PUT", f"conversations/{(to := r.choice(self.names[:2]))}/draft", text.encode(), limit=10)
                self.note("draft", life=life.folder, t0=t0, to=to, sha=sha(text.encode()), code=code)
            elif dice < 0.7:
                if waiting := [m for m in self.list_outbox(life) if m["state"] == "queued" and m["pos"] in life.mine]:
                    self.cancel(life, r.choice(waiting)["pos"])

    def ask_if_left(self, life, pos):
        """A copy for a name without a device may be erased only once its post has left. Until some other copy is saved, only a refused cancel shows that."""
        sent = lambda **query: [m for m in ask(life.folder, "GET", "outbox", **query)[1] if "pos" in m]
        others = [other for m in sent(to="nobody-here") if m["pos"] == pos and m.get("erased") for other in sent() if other["id"] == m["id"] and other["pos"] != pos]
        if any(m["state"] in ("saved", "delivered") for m in others) or any(Run.cancel(self, life, m["pos"]) == "left" for m in others if m["state"] == "queued"):
            self.note("had_left", life=life.folder, pos=pos)

    def text_left(self, life, pos):
        """How many bytes of a sent message's text and first file the device still gives."""
        return sum(len(data) for code, data in (raw(life.folder, "GET", f"outbox/{pos}/{part}") for part in ("body", "attachments/0")) if code == 200)

    def cancel(self, life, pos):
        t0 = self.t()
        code, lines = ask(life.folder, "POST", f"outbox/{pos}/cancel")
        self.note("cancel", life=life.folder, t0=t0, pos=pos, code=code, lines=lines)
        return lines[0].get("code") if lines else None

    # Requests

    def pick(self):
        return self.rnd.choices(self.names, self.weights)[0] if self.rnd.random() < 0.8 else self.rnd.choice(self.names)

    def pick_life(self):
        life = self.life[self.pick()]
        return life.twin if life.twin and life.twin.alive and self.rnd.random() < 0.5 else life

    def addressee(self, life):
        if self.rnd.random() < 0.03:
            return life.name
        return self.rnd.choice(self.sleepers) if self.sleepers and self.rnd.random() < (0.8 if life.kind == "courier" else 0.12) else self.pick()

    def compose(self, life, simple=False, bulky=1):
        r, tag = self.rnd, f"m{next(self.tags)}"
        dice = r.random() ** (1 / bulky)
        size = r.randint(12, 300) if dice < 0.75 else r.choice([599, 600, 601, 1024, 1025, 4000, 4090, 4096, 4097]) if dice < 0.87 else r.randint(4097, 60_000) if dice < 0.99 else r.randint(200_000, 1_500_000)
        m = {"tag": tag, "life": life.folder, "size": size, "binary": r.random() < 0.2, "how": "send", "to": [self.addressee(life)], "files": [], "query": {}}
        dice = r.random()
        mine = [team for team, members in self.teams.items() if life.name in members]
        if dice < 0.04:
            m.update(how="alert", to=sorted({self.addressee(life) for _ in range(r.randint(2, 14))} | ({"nobody-here"} if r.random() < 0.2 else set())))
        elif dice < 0.09 and mine and not simple:
            m.update(how="post", to=[], team=r.choice(mine))
        elif dice < 0.10 and not simple:
            m["to"] = ["nobody-here"]
        elif dice < (0.25 if "commands" in self.faults else 0.13) and not simple:
            m.update(how="command", binary=False)
        elif dice < 0.33 and not simple:
            m.update(how="unsent", binary=False, size=min(size, 60_000), fate=r.choice(["send", "send", "send", "keep", "delete"]))
        if r.random() < 0.08 * bulky:
            m["files"] = [[f"{tag}-{i}.bin", r.choice([0, 1, 1024, 5000, 40_000, 40_000, 150_000, 700_000])] for i in range(r.choice([1, 1, 1, 2, 4]))]
        if m["files"] and m["how"] == "command":
            m["size"] = min(size, 60_000)  # the text is an argument then
        if r.random() < 0.7:
            m["query"]["id"] = tag
        if r.random() < 0.06:
            m["query"]["expires_in"] = f"{r.choice([3, 10, 25])}s"
        m["query"].update(wait=r.choice(["queued", "saved", "saved", "delivered"]), timeout=r.choice(["50ms", "1s", "3s", "3s"]))
        if m["how"] == "unsent":
            m["query"].update(id=tag, wait="queued")
        if m["how"] == "send" and m["to"] != ["nobody-here"] and r.random() < 0.3:
            m["query"]["lookup"] = "false"
        return m

    def offer(self, life, m, other_body=False):
        """One call. Returns the answer's lines, or None if it must be repeated."""
        body, query, t0 = text_of(m["tag"], m["size"], m["binary"]), dict(m["query"]), self.t()
        body += b"!" * other_body
        if m["how"] == "command":
            args = [f"--{k.replace('_', '-')}={v}" for k, v in query.items()]
            room = Path(tempfile.mkdtemp(dir=WORK))
            for name, size in m["files"]:
                (room / name).write_bytes(random.Random(name).randbytes(size))
                args.append(f"--attach={room / name}")
            with life.spawning:
                if not life.alive or life.dark:
                    return None
                p = subprocess.Popen(inside(life.folder, "send", m["to"][0], *([body.decode()] if m["files"] else []), "--json", *args), cwd=WORK, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
                life.commands.add(p)
            out, said = p.communicate(body)
            life.commands.discard(p), shutil.rmtree(room)
            lines = [json.loads(line) for line in out.splitlines()]
            self.note("answer", tag=m["tag"], t0=t0, exit=p.returncode, code=200 if p.returncode in (0, 4) else 0, lines=lines, said=said.decode()[-300:], other=other_body)
            return lines if p.returncode in (0, 4) or b"cancelled" in said else None
        if m["how"] == "unsent":
            return None if other_body else self.offer_unsent(life, m, body)
        if (tokens := self.upload(life, m)) is None:
            return None
        query.update({"attach": ",".join(tokens)} if tokens else {})
        t0 = self.t()
        if m["how"] == "alert":
            code, lines = ask(life.folder, "POST", "alert", json.dumps({"to": m["to"], "body_base64": base64.b64encode(body).decode()}).encode(), **query)
        else:
            code, lines = ask(life.folder, "POST", "send", body, **query, **({"team": m["team"]} if m["how"] == "post" else {"to": m["to"][0]}))
        if code or lines or "id" not in query or not m.get("tried"):
            self.note("answer", tag=m["tag"], t0=t0, code=code, lines=lines, other=other_body)
        m["tried"] = True
        return None if not code or any(line.get("code") in ("stopped", "no_draft", "no_attachment", "unwritten") for line in lines) else lines

    def upload(self, life, m):
        tokens = []
        for name, size in m["files"]:
            code, lines = ask(life.folder, "POST", "attachments", random.Random(name).randbytes(size), name=name)
            if code != 200:
                return None
            tokens.append(lines[0]["token"])
        return tokens

    def offer_unsent(self, life, m, body):
        """As the chat page does: keep the text, then its files, and then send it, delete it or leave it. A repeat begins at the step that failed."""
        path, done = f"conversations/{m['to'][0]}/unsent", m.setdefault("steps", [])

        def step(name, method, tail, body=None, **query):
            t0 = self.t()
            code, lines = ask(life.folder, method, path + tail, body, **query)
            self.note("unsent", life=life.folder, t0=t0, tag=m["tag"], step=name, code=code, lines=lines if code >= 400 else [])
            if name == "send":
                self.note("answer", tag=m["tag"], t0=t0, code=code, lines=lines, other=False)
            if code in (200, 204):
                done.append(name)
            return lines if code and code < 500 else None
        if "keep" not in done:
            step("keep", "POST", "", body, id=m["tag"], **({"unkept": len(m["files"])} if m["files"] else {}), **{k: v for k, v in m["query"].items() if k == "expires_in"})
        if "keep" in done and m["files"] and "files" not in done and (tokens := self.upload(life, m)):
            step("files", "PUT", f"/{m['tag']}/attachments", attach=",".join(tokens))
        if "keep" not in done or m["files"] and "files" not in done:
            return None
        time.sleep(self.rnd.choice([0, 0, 2]))
        return [] if m["fate"] == "keep" else step("send", "POST", f"/{m['tag']}/send") if m["fate"] == "send" else step("delete", "DELETE", f"/{m['tag']}")

    def request(self, life, m):
        self.note("request", **m, sha=sha(text_of(m["tag"], m["size"], m["binary"])), sums=[sha(random.Random(name).randbytes(size)) for name, size in m["files"]])
        while (lines := self.offer(life, m)) is None and "id" in m["query"] and life.alive and self.watching and m.setdefault("tries", 0) < (8 if m["how"] == "command" else 80):
            m["tries"] += 1
            time.sleep(self.rnd.uniform(0.1, 1))
        stored = [line for line in lines or [] if "pos" in line]
        life.done += [line["pos"] for line in stored]
        life.mine |= {line["pos"] for line in stored}
        if stored and "id" in m["query"]:
            self.sent.append((life, m))
        if stored and self.rnd.random() < (0.15 if stored[0]["state"] == "queued" else 0.01):
            self.cancel(life, self.rnd.choice(stored)["pos"])
        return lines

    def load(self):
        slots, r = threading.Semaphore(150), self.rnd

        def one(work, *args):
            try:
                work(*args)
            finally:
                slots.release()
        while self.loading:
            time.sleep(r.expovariate(self.rate))
            life = self.pick_life()
            if not life.alive or (life.folder not in running and r.random() < 0.7) or not slots.acquire(timeout=0.2):
                continue
            if self.sent and r.random() < 0.04:
                life, m = r.choice(self.sent)
                self.spawn(one, self.offer if life.alive else lambda *_: None, life, m, r.random() < 0.3)
            elif r.random() < 0.002:
                to = self.pick()
                self.spawn(one, lambda life=life, to=to: [self.request(life, {**self.compose(life, True), "how": "send", "to": [to], "query": {"wait": "queued"}}) for _ in range(140) if life.alive and self.loading])
            else:
                self.spawn(one, self.request, life, self.compose(life))

    def team_of(self, life, team):
        code, lines = ask(life.folder, "GET", f"teams/{team}", limit=5)
        t = lines[0] if code == 200 else {}
        return {"state": t.get("state"), "version": t.get("version"), "managers": t.get("managers") or [], "members": sorted(m["name"] for m in t.get("members") or []),
                **({"doubts": t["doubts"]} if t.get("doubts") else {})}

    def manage(self, founder):
        """The founder makes a team with two more managers. From then on whoever takes herself for a manager changes it."""
        r, team = self.rnd, f"crew-{founder}@{founder}"
        deputies = r.sample([n for n in self.names[:8] if n != founder], 2)
        members = sorted({self.pick() for _ in range(8)} | {founder, *deputies})
        life, method, change = self.life[founder], "PUT", {"members": [{"name": n} for n in members], "appoint": deputies}
        while self.loading:
            t0 = self.t()
            code, lines = ask(life.folder, method, "teams/" + (team if method == "PATCH" else team.split("@")[0]), json.dumps(change).encode(), limit=20)
            self.note("team", life=life.folder, t0=t0, team=team, code=code, error=lines[0].get("code") if lines else None, after=self.team_of(life, team),
                      add=[m["name"] for m in change.get("members", []) + change.get("add", [])], **{k: change.get(k, []) for k in ("remove", "appoint", "demote")})
            if code == 200:
                members = self.teams[team] = sorted(m["name"] for m in lines[0].get("members") or []) or members
            while self.loading and team in self.teams:
                self.nap(0.3, 2)
                life = self.life[r.choice(members)]
                life = life.twin or life if r.random() < 0.5 else life
                if life.name not in (has := self.team_of(life, team))["managers"]:
                    continue
                plain, absent = [n for n in has["members"] if n not in has["managers"]], [n for n in self.names if n not in has["members"]]
                dice, method, others = r.random(), "PATCH", [n for n in has["managers"] if n != life.name]
                change = {"add": [{"name": r.choice(absent)}]} if absent and (dice < 0.45 or len(plain) < 2) else {"remove": [r.choice(plain)]} if dice < 0.85 and plain else \
                    {"appoint": [r.choice(plain)]} if len(others) < 3 and plain else {r.choice(["demote", "remove"]): [r.choice(others)]} if len(others) > 2 else None
                if change:
                    break

    def roll_calls(self, life):
        """A user who looks at her roll calls, answers them and changes her mind. A caller also starts, reminds, closes and reads the table."""
        r, shown = self.rnd, {}
        while life.alive and self.watching:
            time.sleep(r.uniform(1, 3))
            t0 = self.t()
            calls = [c for c in ask(life.folder, "GET", "rollcalls", limit=10)[1] if "caller" in c]
            for c in calls:
                view = {k: c.get(k) for k in ("id", "text", "state", "owed", "delivery", "counts", "recovered")} | {"answers": [a.get("text", "")[:-1] for a in c.get("answers", [])]}
                if c["mine"]:
                    view["people"] = self.table(life, c["id"])
                if view != shown.get(c["id"]):
                    shown[c["id"]] = view
                    self.note("call", life=life.folder, t0=t0, mine=c["mine"], **view)
                if not self.loading:
                    continue
                if c["mine"] and c["state"] == "open" and (dice := r.random()) < 0.1:
                    self.call_step(life, c["id"], *(("close", f"z{next(self.tags)}|".encode()) if dice < 0.025 else ("remind", json.dumps({"to": [self.pick()]}).encode())))
                elif not c["mine"] and r.random() < (0.35 if c.get("owed") else 0.07 if c["state"] == "open" else 0.01):
                    if not c.get("seen") and r.random() < 0.5:
                        self.call_step(life, c["id"], "seen")
                    else:
                        self.call_step(life, c["id"], "answer", f"a{next(self.tags)}|".encode(), state=r.choice(["safe", "safe", "help"]), wait=r.choice(["queued", "saved", "delivered"]), timeout="2s")
            if self.loading and life.name in self.callers and sum(c["mine"] and c["state"] == "open" for c in calls) < 1 and r.random() < 0.3:
                tag, to = f"q{next(self.tags)}", sorted(set(r.sample(self.names + self.couriers[:3] + self.sleepers[:1], min(12, len(self.names)))) - {life.name})
                for _ in range(r.choice([1, 2])):  # the second time is a repeat
                    t0 = self.t()
                    code, lines = ask(life.folder, "POST", "rollcalls", json.dumps({"text": tag + "|", "to": to}).encode(), limit=20, id=tag)
                    self.note("call_start", life=life.folder, t0=t0, tag=tag, to=to, code=code, id=lines[0].get("id") if lines else None)

    def table(self, life, call):
        code, people = ask(life.folder, "GET", f"rollcalls/{call}/people", limit=10)
        return {p["name"]: {"state": p["state"], "answer": p.get("text", "")[:-1], "doubt": p.get("doubt"), **({"checked": p.get("checked")} if not self.loading else {}), "answers": [a.get("text", "")[:-1] for a in p.get("answers", [])]}
                for p in people if "name" in p} if code == 200 else None

    def call_step(self, life, call, step, body=None, **query):
        t0 = self.t()
        self.note("call_try", life=life.folder, id=call, step=step, body=(body or b"").decode().rstrip("|"), state=query.get("state"))
        code, lines = ask(life.folder, "POST", f"rollcalls/{call}/{step}", body, limit=20, **query)
        c = lines[0] if lines else {}
        self.note("call_step", life=life.folder, t0=t0, id=call, step=step, body=(body or b"").decode().rstrip("|"), code=code, error=c.get("code"), state=query.get("state"), wait=query.get("wait"),
                  delivery=c.get("delivery"))

    def courier(self):
        """Senders that are destroyed as soon as they have seen `saved`."""
        for name in self.couriers:
            self.nap(0, 1.7 * self.seconds / len(self.couriers))
            if self.loading:
                self.spawn(self.one_courier, name)

    def one_courier(self, name):
        attempt("driftwood", "roster", "import", "--dir", name, self.published)
        life = self.born(name, name, "courier")
        within(lambda: state(name), 20)
        mail, to = [self.compose(life, True, 3) for _ in range(self.rnd.randint(1, 12))], self.addressee(life)
        self.nap(0, 8)
        for m in mail:
            m["query"].update(wait="saved" if m is mail[-1] or self.rnd.random() < 0.5 else "queued", timeout="40s")
            m.update({"to": [to]} if m["how"] == "send" and self.rnd.random() < 0.6 else {})
            self.request(life, m)
        with life.busy:
            self.bury(life)

    def use_up_quota(self):
        """A busy sender fills its quota of 1 GiB with films for someone who is off. It needs about 8 GB of disk, and no `power` or `full`."""
        self.fault("quota", self.names[1])
        for _ in range(12):
            tag = f"m{next(self.tags)}"
            self.request(self.life[self.names[1]], {"tag": tag, "life": self.life[self.names[1]].folder, "size": 20, "binary": False, "how": "send", "to": [self.sleepers[0]],
                                                    "files": [[f"{tag}-0.bin", 95 << 20]], "query": {"id": tag, "wait": "saved", "timeout": "8s"}})

    # Faults

    def fault(self, what, who, **more):
        self.note("fault", what=what, who=who, **more)

    def sever(self, who, others, by):
        with lock:
            pairs = {(ip[who], ip[o]) for o in others if ip[o] != ip[who]}
            pairs |= {(b, a) for a, b in pairs}
            for pair in pairs:
                self.cuts[pair] += by
            changed = [p for p in pairs if self.cuts[p] == (1 if by > 0 else 0)]
            if changed:
                sh("nft -f -", "%s element ip t cut { %s }" % ("add" if by > 0 else "delete", ", ".join(f"{a} . {b}" for a, b in changed)))

    def upset(self, who, what, restart, others, longest):
        self.fault(what, who)
        longest *= 5 if "long" in self.faults and self.rnd.random() < 0.4 else 1
        if what in ("kill", "stop"):
            self.end(who, signal.SIGKILL if what == "kill" else signal.SIGTERM)
            self.nap(0, self.rnd.choice([0.1, 2, longest]))
            restart()
        elif what == "power":
            self.power_off([who]), self.nap(0, self.rnd.choice([0.1, 2, longest])), self.power_on([who]), restart()
        elif what == "full":
            filler = fill(who, self.rnd.choice([0, 0, 100_000, 2_000_000] + [300 << 20] * 2 * (who[0] == "c")))
            self.nap(3, longest)
            if self.rnd.random() < 0.4:
                self.end(who), restart(), self.nap(2, longest)
            filler.unlink()
        elif what == "damage":
            stopped = self.rnd.random() < 0.7
            stopped and self.end(who, self.rnd.choice([signal.SIGKILL, signal.SIGTERM]))
            self.damage(who, self.rnd.choice(["mail.db"] * 6 + ["mail.bulk/**/*"] * 3 + ["mail.db-ages", "trust", "key"] + ["mail.db-wal"] * 3 * ("damage-log" in self.faults)))
            stopped and restart()
        elif what in ("thin", "lossy"):
            self.thin(who, self.rnd.choice(["30kbit", "100kbit", "300kbit"] if who[0] != "c" else ["500kbit", "2mbit"])) if what == "thin" else sh(f"nft add element ip t lossy {{ {ip[who]} }}")
            self.nap(10, 4 * longest)
            self.thin(who, None) if what == "thin" else sh(f"nft delete element ip t lossy {{ {ip[who]} }}")
        elif what == "pause":
            (p := running[who]).send_signal(signal.SIGSTOP)
            self.nap(0.2, self.rnd.choice([2, longest]))
            p.send_signal(signal.SIGCONT)
        else:
            others = [o for o in others if what != "partial-cut" or self.rnd.random() < 0.5]
            self.sever(who, others, 1)
            if what == "offline":
                self.end(who, self.rnd.choice([signal.SIGKILL, signal.SIGTERM])), restart()
            self.nap(1, longest * 1.5)
            if "old-backup" in self.faults and who[0] == "n" and self.life[who.split("+")[0]].folder == who:
                t0, file = self.t(), f"{who}-{next(self.numbers)}.backup"
                if not self.operator("driftwood", "backup", "--dir", who, "--out", file)[0]:
                    self.life[who.split("+")[0]].backups.append((file, who, t0, self.t()))
            if what == "offline" and self.rnd.random() < 0.3:
                self.end(who), restart()
            self.sever(who, others, -1)
        self.fault("over", who)

    def power_off(self, machines):
        """The programs freeze, the disks lose what was not synced, and no connection is closed."""
        lives = [life for life in self.lives if life.folder in machines]
        for life in lives:
            life.dark = True
        programs = [running.pop(who) for who in machines if who in running] + [p for life in lives for p in list(life.commands)]
        [p.send_signal(signal.SIGSTOP) for p in programs], [freeze_disk(who) for who in machines], [machine(who) for who in machines]
        [(p.kill(), p.wait()) for p in programs + [p for life in lives for p in list(life.commands)]]

    def power_on(self, machines):
        for who in machines:
            mount_again(who)
            (WORK / who / "film").unlink(missing_ok=True)  # the cut may have undone the deletion that ended a full disk
            (WORK / f"{who}.boot").write_text(f"{uuid.uuid4()}\n")
        for life in self.lives:
            life.dark &= life.folder not in machines

    def damage(self, who, pattern):
        """Flips a bit or zeroes a sector, in one file."""
        r = self.rnd
        files = [f for f in (WORK / who).glob(pattern) if f.is_file() and f.stat().st_size and f.name not in ("ballast", "lock")]
        with contextlib.suppress(OSError, IndexError), open(path := r.choice(files), "r+b") as file:
            data, how = file.read(4 << 20).rstrip(b"\0"), r.choice(["bit", "sector", "sector"])
            at = r.randrange(len(data) or 1)
            file.seek(at if how == "bit" else at - at % 512)
            file.write(bytes([data[at] ^ 4]) if how == "bit" else bytes(len(data[at - at % 512:][:512])))
            file.flush(), os.fsync(file.fileno())
            self.note("damaged", who=who, file=str(path.relative_to(WORK / who)), how=how, at=at)

    def thin(self, who, rate):
        link = "v" + ip[who][5:].replace(".", "_")
        for prefix, device in (("", link), (f"nsenter -t {holder[who].pid} -n ", "eth0")):
            sh(f"{prefix}tc qdisc " + (f"replace dev {device} root tbf rate {rate} burst 8k latency 400ms" if rate else f"del dev {device} root"))

    def ready(self, relay):
        began, last_refusal = self.t(), []

        def is_ready():
            t0, (code, _) = self.t(), page(relay, "health")
            last_refusal[:] = [t0] if code != 200 else last_refusal
            return code == 200
        took = within(is_ready, 60)
        for until in last_refusal:
            self.note("catching_up", who=relay, t0=began, until=until)
        return took

    def shake_cell(self, cell):
        while self.loading and cell in self.net.cells:
            self.nap(1 / self.pace, 10 / self.pace)
            with self.cell_lock[cell]:
                if not self.loading or not (seats := self.net.cells.get(cell)):
                    return
                if "blackout" in self.faults and self.rnd.random() < 0.15:
                    self.fault("blackout", cell)
                    if "power" in self.faults:
                        self.power_off(seats), self.nap(0, 8), self.power_on(seats)
                    else:
                        [self.end(relay) for relay in seats], self.nap(0, 8)
                    [self.net.relay(relay) for relay in seats]
                    [self.ready(relay) for relay in seats], self.fault("over", cell)
                    continue
                relay = self.rnd.choice(seats)
                self.upset(relay, self.rnd.choice(["kill", "kill", "stop", "pause", "cut", "partial-cut"] + 2 * sorted(self.faults & {"power", "full", "thin", "lossy"})), lambda: self.net.relay(relay), list(ip), 12)
                if self.ready(relay) is None:
                    self.note("unready", who=relay, said=page(relay, "health")[1])

    def shake_devices(self):
        while self.loading:
            self.nap(0.5 / self.pace, 5 / self.pace)
            life = self.pick_life()
            if self.loading and life.busy.acquire(blocking=False):
                try:
                    if life.alive:
                        kinds = self.faults & {"power", "full", "thin", "lossy", "" if life.damaged else "damage"}  # one damage for a folder: it keeps two copies
                        what = self.rnd.choice(["kill", "kill", "stop", "pause", "cut", "offline", "offline"] + 3 * sorted(kinds))
                        life.damaged |= what == "damage"
                        self.upset(life.folder, what, lambda: self.start(life), [o for o in ip if o.startswith("c")], 10)
                finally:
                    life.busy.release()

    def split(self):
        """Cuts two cells apart, or some devices from two or three of their home relays."""
        while self.loading:
            self.nap(2, 15)
            cells = dict(self.net.cells)
            if self.rnd.random() < 0.5:
                a, b = self.rnd.sample(list(cells), 2)
                what, cuts = "cells-apart", [(relay, cells[b]) for relay in cells[a]]
            else:
                what, cuts = "home-blocked", [(self.life[name].folder, self.rnd.sample(cells[home(name, list(cells))], self.rnd.choice([2, 3]))) for name in {self.pick() for _ in range(8)}]
            self.fault(what, "links")
            [self.sever(*c, 1) for c in cuts], self.nap(20, 70), [self.sever(*c, -1) for c in cuts]
            self.fault("over", "links")

    def change_phones(self):
        while self.loading:
            self.nap(2 / self.pace, 10 / self.pace)
            kind = self.rnd.choice(sorted(self.faults & PHONE_CHANGES))
            for name in self.rnd.sample(self.names[:4], 2) if kind == "restore-pair" else [self.pick()]:  # the busiest, who write to each other
                self.spawn(self.change_phone, self.life[name], kind.removesuffix("-pair"))
            self.nap(0, 6)

    def change_phone(self, life, kind):
        with life.busy:
            if self.loading and life.alive and not life.twin:
                folder = f"{life.name}+{next(self.numbers)}"
                {"restore": self.restore, "put-back": self.duplicate, "copy": self.duplicate}.get(kind, self.replace)(life, folder, kind)

    def revive(self, life, folder, how, source, backup):
        held = self.boxes(folder)
        return self.born(life.name, folder, "restored", how=how, parent=life.folder, source=source, backup=backup, inbox=held["inbox"][2],
                         outbox=[{k: m.get(k) for k in ("pos", "id", "to", "state", "erased")} for m in held["outbox"][2]])

    def restore(self, life, folder, kind):
        t0 = self.t()
        if self.operator("driftwood", "backup", "--dir", life.folder, "--out", f"{folder}.backup")[0]:
            return
        life.backups.append((f"{folder}.backup", life.folder, t0, self.t()))
        backup, source, t0, t1 = self.rnd.choice(life.backups) if "old-backup" in self.faults else life.backups[-1]
        self.nap(0, self.rnd.choice([0.1, 5, 15]))
        self.fault(kind, life.folder), self.bury(life), self.nap(0, 4), machine(folder), self.net.room(folder)
        self.operator("driftwood", "restore", "--dir", folder, backup)
        self.revive(life, folder, kind, source, [t0, t1]).backups = life.backups

    def duplicate(self, life, folder, kind):
        """Copies the stopped folder. Either the copy is put back later without `restore`, or both run for a while."""
        machine(folder), self.net.room(folder), self.fault("stop", life.folder), self.end(life.folder, signal.SIGTERM)
        life.dark = True
        [(p.kill(), p.wait()) for p in list(life.commands)]
        t0 = self.t()
        sh(f"mkdir -p -m 700 {WORK / folder} && cp -a {WORK / life.folder}/. {WORK / folder} && sync -f {WORK / folder}")
        backup, life.dark = [t0, self.t()], False
        self.start(life), self.fault("over", life.folder), self.nap(0, self.rnd.choice([0.1, 5, 15])), self.fault(kind, life.folder)
        if kind == "put-back":
            self.bury(life), self.nap(0, 4)
        twin = self.revive(life, folder, kind, life.folder, backup)
        twin.backups, twin.damaged = life.backups, life.damaged
        if kind == "copy":
            self.nap(8, 30)
            with twin.busy:
                gone, self.life[life.name] = self.rnd.sample([life, twin], 2)
                life.twin = None
                self.bury(gone)
                self.copy_ended = now()

    def replace(self, life, folder, kind):
        """A phone is lost, revoked or wiped. A revoked one goes on running, and its name may stay without a device for long."""
        desk = lambda: ("--dir", self.desk, "--roster", self.published, *SECRET)
        self.fault(kind, life.folder), machine(folder), self.net.room(folder)
        by_order = kind == "wipe" and self.rnd.random() < 0.5
        if kind == "revoke" or by_order:
            with self.desk_lock:
                code, said = self.operator("driftwood-ops", "revoke", *desk(), *self.revoking, life.name, *["--wipe"] * by_order)
            self.note("revoked", life=life.folder, code=code, said=said)
        elif kind == "wipe":
            code, _ = self.operator("driftwood", "wipe", "--dir", life.folder, "--yes")
        if kind == "wipe":
            took = within(lambda: running[life.folder].poll() is not None, 60)
            self.note("wiped", life=life.folder, by_order=by_order, code=code, took=took, left={str(f.relative_to(WORK / life.folder)): f.stat().st_size for f in (WORK / life.folder).rglob("*") if f.is_file()})
        self.nap(0, 8 * (kind == "revoke")), self.bury(life, kind == "wipe"), self.nap(0, self.rnd.choice([0, 0, 5, 40]))
        call("driftwood", "init", "--dir", folder, "--name", life.name, "--out", f"{folder}.request")
        for _ in range(40):  # with two home relays it exits with 1, and still writes the pass
            with self.desk_lock:
                self.operator("driftwood-ops", "enrol", *desk(), "--replace", "--out", f"{folder}.passes", f"{folder}.request")
            if (WORK / f"{folder}.passes/{life.name}.pass").exists():
                break
            time.sleep(2)
        call("driftwood", "join", "--dir", folder, f"{folder}.passes/{life.name}.pass", "--root", self.net.fingerprint)
        self.born(life.name, folder, "replacement", parent=life.folder)

    def publish(self, *flags):
        net = self.net
        for _ in range(10):
            if not self.operator("driftwood-ops", "publish", "--dir", "desk", net.newest, *flags)[0]:
                break
        self.published = net.newest
        self.note("roster", version=rows("driftwood-root", "show", net.newest)[0]["version"], cells=net.cells, at=self.t())

    def survey(self):
        """Also destroys each removed relay as soon as it is called safe to destroy."""
        seen = self.net.survey("--patience", "2s")
        self.note("verdicts", safe_to_destroy=[row["name"] for row in seen if row.get("safe_to_destroy")])
        for row in seen:
            if row["name"] in self.leaving and row.get("safe_to_destroy"):
                self.leaving.remove(row["name"]), self.fault("destroy", row["name"]), self.end(row["name"])
                erase(row["name"])
        return seen

    def safe(self, cell, seconds):
        def holds():
            time.sleep(0.4)
            return not self.loading or any(r["cell"] == cell and r.get("cell_safe_to_burn") for r in self.survey())
        return within(holds, seconds) is not None and self.loading

    def operate(self):
        net, r = self.net, self.rnd
        kinds = sorted(self.faults & OPERATIONS) + ["cells", "cells", "burn"] * ("cells" in self.faults)
        while self.loading:
            self.nap(1 / self.pace, 8 / self.pace), self.survey()
            kind, cell = r.choice(kinds), r.choice(list(net.cells))
            kind = kind if kind in self.faults else "cells"
            if not self.loading:
                return
            if kind == "renew":
                self.fault(kind, "root"), net.sign("renew"), self.publish()
            elif kind == "lapse":
                net.sign("renew", "--valid-for", "12s")
                self.fault(kind, "root", version=rows("driftwood-root", "show", net.newest)[0]["version"], ends=self.t() + 12)
                self.publish("--short-lived"), time.sleep(r.uniform(13, 22))
                self.fault("over", "root"), net.sign("renew"), self.publish()
            elif kind in ("retire-enroller", "disown-enroller"):
                with self.desk_lock:
                    self.fault(kind, "desk")
                    old, self.desk = self.desk, f"desk{next(self.numbers)}"
                    net.retired = net.retired + net.enrollers if kind == "retire-enroller" else []
                    net.enrollers = [call("driftwood-ops", "enroller", "--dir", self.desk, *SECRET)]
                    net.plan(), self.publish(), self.nap(0, 6)
                    for _ in range(30):
                        if not self.operator("driftwood-ops", "adopt", "--dir", self.desk, "--roster", net.newest, *SECRET, *(["--from", old] if kind == "disown-enroller" else []))[0]:
                            break
                        time.sleep(2)
                    self.fault("over", "desk")
            elif kind == "succession":
                n = next(self.numbers)
                self.fault(kind, "root")
                keys, net.root = getattr(self, "keys", "s"), f"root{n}"
                net.sign("succeed", "--from", net.newest, "--key", f"{keys}0.key", "--key", f"{keys}2.key", *Network.successors(Network, f"s{n}-"))
                self.keys = f"s{n}-"
                self.publish()
            elif kind == "cells" and len(net.cells) <= 3:
                cell = f"c{10 + next(self.numbers)}"
                self.fault("add-cell", cell)
                [net.relay(relay) for relay in net.new_cell(cell)]
                net.plan(), self.publish()
                if "relays" in self.faults:
                    self.spawn(self.shake_cell, cell)
            elif kind == "cells":
                with self.cell_lock[cell]:
                    self.fault("retire-cell", cell)
                    self.leaving += net.cells.pop(cell)
                net.plan(), self.publish()
            else:
                with self.cell_lock[cell]:
                    if not self.safe(cell, 45):
                        self.note("unsafe", cell=cell, loading=self.loading, why=[row.get("cell_held_up_by") for row in self.survey() if row["cell"] == cell][:1])
                        continue
                    relay = r.choice(net.cells[cell])
                    self.fault(kind, relay)
                    if kind == "move-cell":
                        self.leaving += (old := net.cells[cell])
                        net.burn({o: f"{cell}-r{next(self.numbers)}" for o in old}), self.publish()
                    elif kind == "burn":
                        if r.random() < 0.6:
                            self.end(relay), erase(relay), self.note("dead", who=relay)
                        else:
                            self.leaving.append(relay)
                        net.burn({relay: f"{cell}-r{next(self.numbers)}"}), self.publish()
                    else:
                        self.end(relay)
                        if kind == "old-disk":
                            part = r.choice([f"{relay}/data"] + [relay] * (relay not in mounted))
                            sh(f"cp -a --sparse=always {WORK / part} {WORK}/old.disk")
                            net.relay(relay), self.ready(relay), self.nap(3, 10), self.safe(cell, 30), self.end(relay)
                            shutil.rmtree(WORK / part), sh(f"mv {WORK}/old.disk {WORK / part} && sync -f {WORK / part}")
                        elif kind == "damage-relay":
                            self.damage(relay, r.choice(["data/store*/**/*"] * 3 + ["data/blobs/**/*", "data/trust/*"]))
                        else:
                            shutil.rmtree(WORK / relay / r.choice(["data", "data", "data/store", "data/blobs"]), ignore_errors=True)
                        net.relay(relay)
                    self.safe(cell, 45)
                    self.fault("over", relay)

    def last_posts(self, living):
        """Lists are mended by posts, within about two minutes. So each member posts once, and the run waits until they agree."""
        lists = lambda: {life.folder: {team: self.team_of(life, team) for team in self.teams} for life in living}
        agree = lambda now: all(now[life.folder][team]["version"] == t["version"] for seen in now.values() for team, t in seen.items() for life in living if life.name in t["members"] and t["state"] != "removed")
        for life in living:
            for team, t in lists()[life.folder].items() if not agree(lists()) else []:
                if life.name in t["members"]:
                    self.last_post(life, team, lists)
        shown = {}
        took = within(lambda: time.sleep(2) or agree(seen := lists()) or self.confirm_a_doubt(seen, shown), self.rest + 30)
        time.sleep(5)
        self.note("lists", when="after posts", took=took, lists=lists())

    def last_post(self, life, team, lists):
        """A restored phone that no member answers refuses to post. Its user then goes on with its list, as the manual says."""
        def post():
            return self.request(life, {"tag": f"m{next(self.tags)}", "life": life.folder, "size": 20, "binary": False, "how": "post", "team": team, "to": [], "files": [], "query": {"wait": "queued"}})
        if any(line.get("code") == "old_list" and "restored" in line["error"] for line in post() or []):
            seen = {folder: teams[team] for folder, teams in lists().items()}
            self.note("accept", life=life.folder, team=team, lists=seen, code=ask(life.folder, "POST", f"teams/{team}/accept", limit=20)[0])
            post()

    def confirm_a_doubt(self, lists, shown):
        """A device that cannot tell whether a change counts asks its user. One user answers, a manager if possible, once she has been asked for 20 s."""
        asked = [(life.split("+")[0] not in t["managers"], life, team, doubt) for life, teams in lists.items() for team, t in teams.items() for doubt in t.get("doubts", [])[:1]
                 if shown.setdefault((life, team), now()) < now() - 20]
        if asked:
            _, life, team, doubt = min(asked)
            self.note("confirm", life=life, team=team, doubt=doubt, code=ask(life, "POST", f"teams/{team}/confirm", limit=20, doubt=doubt["id"])[0])

    def read_again(self, life, box, messages):
        """Reads the files that a box shows as complete, and the long texts that were sent."""
        for m in [m for m in messages if m.get("erased")]:
            self.note("erased", life=life.folder, pos=m["pos"], text=self.text_left(life, m["pos"]))
        for m in [m for m in messages if "pos" in m and "expires" not in m and m.get("state") != "cancelled" and not m.get("erased")]:
            for part in [f"attachments/{n}" for n, f in enumerate(m.get("attachments", [])) if f["state"] == "complete"] + ["body"] * (box == "outbox" and m["size"] > 4096 and not m.get("automatic")):
                code, data = raw(life.folder, "GET", f"{box}/{m['pos']}/{part}")
                self.note("again", life=life.folder, box=box, pos=m["pos"], part=part, code=code, sha=sha(data), said=data[:200].decode() if code >= 400 else "")

    def kept(self, life):
        """The unsent messages of a device, with the sums of their files."""
        found = []
        for c in [c for c in ask(life.folder, "GET", "conversations")[1] if c.get("unsent")]:
            for m in ask(life.folder, "GET", f"conversations/{c['id']}/unsent")[1]:
                files = [raw(life.folder, "GET", f"conversations/{c['id']}/unsent/{m['id']}/attachments/{n}") for n in range(len(m.get("attachments", [])))]
                found.append({"tag": m["id"], "to": c["id"], "sha": sha(m.get("body", "").encode()), "reason": m.get("reason"), "sums": [sha(data) if code == 200 else code for code, data in files]})
        return found

    def after_listings(self, living):
        """A variant may look at more, before every message is deleted."""

    def go(self):
        self.published = self.net.newest
        self.spawn(self.load), self.spawn(self.courier), self.spawn(self.supervise, wait=False)
        for founder in self.names[1:8:3]:
            self.spawn(self.manage, founder)
        for cell in list(self.net.cells) if "relays" in self.faults else []:
            self.spawn(self.shake_cell, cell)
        for _ in range(3 if "devices" in self.faults else 0):
            self.spawn(self.shake_devices)
        if "quota" in self.faults:
            self.spawn(self.use_up_quota)
        if "splits" in self.faults:
            self.spawn(self.split)
        if self.faults & PHONE_CHANGES:
            self.spawn(self.change_phones)
        if self.faults & OPERATIONS:
            self.spawn(self.operate)
        time.sleep(self.seconds)
        self.loading = False
        self.note("calm")
        for thread in self.threads:
            thread.join(90)
        for name in self.sleepers:
            attempt("driftwood", "roster", "import", "--dir", name, self.published)
            self.born(name, name, "first")
        living = [life for life in self.lives if life.alive]

        def at_rest():
            time.sleep(1)
            return not any(m["to"] not in ["nobody-here", *self.couriers] for life in living for m in ask(life.folder, "GET", "outbox", state="queued,saved")[1] if "to" in m)
        self.note("rest", took=within(at_rest, self.rest))
        self.note("lists", when="at rest", lists={life.folder: {team: self.team_of(life, team) for team in self.teams} for life in living})
        if any(e["k"] == "op" and e["code"] and e["args"][1] in ("revoke", "enrol") for e in self.record):
            self.operator("driftwood-ops", "republish", "--dir", self.desk, "--roster", self.net.newest, *SECRET)
        self.operator("driftwood-ops", "publish", "--dir", "desk", self.net.newest, "--wait", "--timeout", "60s")
        within(lambda: time.sleep(1) or not any(row.get("queued") for row in self.survey() if not row.get("removed")), 25)
        time.sleep(max(0, self.copy_ended + 75 - now()))  # a copy takes about a minute to find that the other has stopped
        self.last_posts(living)
        if "cannot reach" in self.operator("driftwood-ops", "status", "--dir", "desk", "--roster", self.net.newest, "--check")[1]:
            for relay in self.net.seated():  # these show whether the kernel or the relay holds a silent link up
                sh(f"nsenter -t {holder[relay].pid} -n ss -tinom > {WORK}/{relay}.sockets.log")
        self.note("relays", rows=self.survey(), blobs={r: sum(f.is_file() for f in (WORK / r).glob("*/blobs/**/*")) for r in self.net.seated()})
        for life in living:
            self.fetch_files(life)
            t0, life.listed = self.t(), True
            code, lines = ask(life.folder, "GET", "inbox")
            self.note("inbox", life=life.folder, t0=t0, last=True, code=code, rows=[self.brief(m) for m in lines]), self.read_again(life, "inbox", lines)
            code, lines = ask(life.folder, "GET", "outbox")
            self.note("outbox", life=life.folder, t0=t0, last=True, code=code, rows=lines), self.read_again(life, "outbox", lines)
            self.note("final", life=life.folder, status=state(life.folder), gaps=ask(life.folder, "GET", "gaps")[1], teams=ask(life.folder, "GET", "teams")[1],
                      conversations=[{k: c.get(k) for k in ("id", "order", "unread", "read", "protected", "shared_timer")} | {"draft": sha(c.get("draft", {}).get("body", "").encode())} for c in ask(life.folder, "GET", "conversations")[1]], unsent=self.kept(life),
                      calls=[c | {"people": c["mine"] and self.table(life, c["id"])} for c in ask(life.folder, "GET", "rollcalls")[1] if "caller" in c])
        self.watching = False
        self.after_listings(living)
        for life in living:  # is all erased when all is deleted?
            s = state(life.folder)
            [ask(life.folder, "DELETE", f"conversations/{m['to']}/unsent/{m['tag']}") for m in self.kept(life)]
            [ask(life.folder, "PUT", f"conversations/{to}/draft") for to in self.names[:2]]
            [ask(life.folder, "DELETE", box, through=s[f"{box}_pos"]) for box in ("inbox", "outbox") if s.get(f"{box}_pos")]
            [p.kill() for p in life.commands], self.end(life.folder, signal.SIGTERM), self.start(life)
        time.sleep(5)
        for life in living:
            self.note("emptied", life=life.folder, left=[len(ask(life.folder, "GET", box)[1]) for box in ("inbox", "outbox")], bulk=[f.stat().st_size for f in (WORK / life.folder).glob("mail.bulk/**/*") if f.is_file()])
        self.note_logged_errors()
        return list(self.record)
