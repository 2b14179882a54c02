"""page_rig.py, with typing, clicking and the padlock."""
from page_rig import *

PASSPHRASE = "seven quiet herons"


def protect(name):
    """Gives a folder a passphrase, which every later command is given too."""
    on(name, "passphrase", "--new-passphrase-file", "passphrase")
    os.environ["DRIFTWOOD_PASSPHRASE_FILE"] = str(WORK / "passphrase")


def signal_relays(number):
    for relay in "abc":
        running[relay].send_signal(number)


class Writer(Page):
    def click(self, selector):
        x, y = self.run(f"(r => [r.x + r.width / 2, r.y + r.height / 2])(document.querySelector({json.dumps(selector)}).getBoundingClientRect())")
        for kind in ("mousePressed", "mouseReleased"):
            self.ask("Input.dispatchMouseEvent", type=kind, x=x, y=y, button="left", clickCount=1)

    def type(self, text, into="#text"):
        self.click(into)
        self.ask("Input.insertText", text=text)
        time.sleep(1)

    def lock(self):
        self.click('nav header button[aria-label="Lock"]')

    def unlock(self):
        self.wait("#passphrase")
        self.type(PASSPHRASE, "#passphrase")
        self.click("#locked button")
        self.wait("#conversations > *")
        time.sleep(1)
