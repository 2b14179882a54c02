"""cut_rig.py, with some phones that run release 3.0.0."""
from cut_rig import *

if not (released := os.environ.get("PROGRAMS_3_0_0")):
    subprocess.run(f"git archive --prefix old/ 17cefac5 | tar x -C {WORK} && go -C {WORK}/old build -o bin/ ./cmd/driftwood", shell=True, check=True)
    released = WORK / "old/bin"
OLD = Path(released, "driftwood")


def run_phones(new, old):
    office = Office(new)
    for name in old:
        call(OLD, "init", "--dir", name, "--name", name, "--out", f"{name}.request")
        call("driftwood-ops", "enrol", "--dir", "desk", "--roster", office.newest, "--out", "passes", *office.secret, f"{name}.request")
        call(OLD, "join", "--dir", name, f"passes/{name}.pass", "--root", office.fingerprint)
        launch(name, OLD, "run", "--dir", name)
        until(lambda: state(name), 60, f"set-up: {name} runs")
    for name in new:
        up(name)
    return office


def on_old(name, verb, *args, codes=(0,)):
    return call(OLD, *verb.split(), "--dir", name, *args, codes=codes)
