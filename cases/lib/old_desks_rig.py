"""callers_rig.py, with some devices on release 5.0.0. Its programs come from PROGRAMS_5_0_0, and are otherwise built from its commit."""
from callers_rig import *
import contextlib


@contextlib.contextmanager
def on_5_0_0(applies=True):
    """A device that joins and starts within this runs that release."""
    old = Path(os.environ.get("PROGRAMS_5_0_0") or WORK / "5.0.0/bin").resolve()
    if not old.exists():
        subprocess.run(f"mkdir {old.parent} && git archive c9652592 | tar x -C {old.parent} && go -C {old.parent} build -o bin/ ./cmd/...", shell=True, check=True)
    today = BIN.rename(WORK / "today")
    BIN.mkdir()
    for program in today.iterdir():
        (BIN / program.name).symlink_to(old / program.name if applies and program.name == "driftwood" else program.resolve())
    yield
    BIN.rename(tempfile.mkdtemp(dir=WORK))
    today.rename(BIN)
