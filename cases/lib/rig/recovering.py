"""The load of rig/run.py, in two variants: one that uses every lost phone's backups, and one that upgrades the network meanwhile."""
from rig.run import *

PASSPHRASE = "seven quiet herons"


class Recovering(Run):
    """Each phone is backed up when it is new and just before it is lost. At rest, its name's present phone runs `recover` with each backup, oldest first."""

    early = False  # also recover under load, soon after each replacement

    def __init__(self, *args):
        self.keys_of = collections.defaultdict(list)  # name -> (the phone's first folder, backup)
        self.phone = {}
        super().__init__(*args)

    def back_up(self, life, when):
        file = f"{life.folder}.{when}.backup"
        if not attempt("driftwood", "backup", "--dir", life.folder, "--out", file)[0]:
            self.keys_of[life.name].append((self.phone[life.folder], file))

    def born(self, name, folder, kind, **more):
        self.phone[folder] = self.phone[more["source"]] if kind == "restored" else folder
        if name in self.names and kind != "restored":
            self.back_up(Life(name, folder, kind, None), "new")
        return super().born(name, folder, kind, **more)

    def replace(self, life, folder, kind):
        self.back_up(life, "last")
        super().replace(life, folder, kind)
        if self.early:
            self.spawn(lambda: (self.nap(0, 15), self.recover(self.life[life.name])))

    def recover(self, life):
        for phone, file in list(self.keys_of[life.name]):
            if phone != self.phone[life.folder]:
                t0, before, secret = self.t(), state(life.folder).get("inbox_pos"), {"passphrase": PASSPHRASE} if "passphrases" in self.faults else {}
                code, lines = ask(life.folder, "POST", "recover", json.dumps({"backup": str(WORK / file), **secret}).encode(), limit=200)
                self.note("recover", life=life.folder, t0=t0, backup=file, code=code, lines=lines, before=before, after=state(life.folder).get("inbox_pos"))

    def last_posts(self, living):
        for life in living:
            self.recover(life)
        within(lambda: not any(life.files for life in living), 30)
        super().last_posts(living)


class Upgrading(Recovering):
    """Starts on the programs in UPGRADE_FROM, and upgrades under load in the changelog's order: one relay of each cell at a time, the desk, and then devices, managers first."""

    def __init__(self, *args):
        new, old = BIN.resolve(), os.environ["UPGRADE_FROM"]
        BIN.unlink() if BIN.is_symlink() else (new := BIN.rename(WORK / "new-bin"))
        BIN.mkdir()
        for program in ("driftwood", "driftwood-relay", "driftwood-ops", "driftwood-root"):
            (BIN / program).write_text(f"""#!/bin/sh
for word; do [ "$last" = --dir ] && dir=$word; last=$word; done
[ -e {WORK}/{program}.upgraded -o -e "{WORK}/${{dir%%+*}}.upgraded" ] && exec {new}/{program} "$@"
exec {old}/{program} "$@"
""")
            (BIN / program).chmod(0o755)
        super().__init__(*args)

    def upgrade_cell(self, cell, mark):
        """It keeps the cell for all three, or waiting for other faults to end would leave no load for the devices' turn."""
        with self.cell_lock[cell]:
            for relay in list(self.net.cells.get(cell, [])):  # it may have been retired
                self.fault("stop", relay), self.end(relay, signal.SIGTERM), mark(relay), self.net.relay(relay)
                if self.ready(relay) is None:
                    self.note("unready", who=relay, said=page(relay, "health")[1])
                self.fault("over", relay), self.nap(0, self.seconds / 25)

    def upgrade(self):
        step, mark = self.seconds / 5, lambda name: ((WORK / f"{name}.upgraded").touch(), self.note("upgraded", who=name))
        self.nap(step * 0.7, step * 0.7)
        cells = [threading.Thread(target=self.guarded, args=(self.upgrade_cell, cell, mark)) for cell in list(self.net.cells)]
        [thread.start() for thread in cells], [thread.join() for thread in cells]
        [mark(program) for program in ("driftwood-relay", "driftwood-ops", "driftwood-root")]
        managers = {name for team in self.teams for name in self.team_of(self.life[team.split("@")[1]], team)["managers"]}
        for name in sorted(self.rnd.sample(self.names, len(self.names)), key=lambda name: name not in managers):
            while (life := self.life[name]).busy.acquire() and not life.alive:
                life.busy.release(), time.sleep(0.2)
            self.fault("stop", life.folder), self.end(life.folder, self.rnd.choice([signal.SIGTERM, signal.SIGKILL]))
            life.dark = life.upgrading = True
            [(p.kill(), p.wait()) for p in list(life.commands)]
            mark(name)
            life.dark = False
            self.start(life), self.fault("over", life.folder), life.busy.release()
            self.nap(0, 3 * step / len(self.names))
        mark("driftwood")

    def go(self):
        self.spawn(self.upgrade)
        return super().go()
