"""Stands in for `driftwood run` with the web app in Chromium: phone.py FOLDER SITE_FOLDER LINK.

It opens the app as its user would, and passes each call on FOLDER/local/api.sock to the page's own way of calling the device.
The app's site is on loopback, so that the relays need no certificates. Run it only in a network namespace of its own."""
import base64, contextlib, fcntl, functools, http.server, itertools, json, os, queue, signal, socketserver, subprocess, sys, threading, time

PORT, PASSPHRASE = 8480, "seven goats cross the wadi"

# Takes the next step from whichever screen is shown, and says when the chat page is up or the app has stopped.
STEP = """(() => {
  const find = (selector) => document.querySelector(selector);
  document.hasFocus = () => false; // or the page would mark roll calls as seen, behind the record's back
  if (find("main")) return "open";
  if (find("#failed, #evicted, #damaged, #full, #unfit, #wiped, #welcome, body[data-state]:not([data-state=working])")) return document.body.innerText + (find("details")?.textContent ?? "");
  [...document.querySelectorAll("#installing button")].at(-1)?.click();
  if (find("#passphrase:enabled")) {
    document.querySelectorAll("input[type=password]").forEach((input) => (input.value = %s));
    find("form .solid").click();
  }
  return "";
})()""" % json.dumps(PASSPHRASE)

CALLS = """import("/host.js").then(({host}) => {
  const stops = new Map();
  window.hangUp = (id) => stops.get(id)?.abort();
  window.callDevice = async (id, method, path, headers, body) => {
    stops.set(id, new AbortController());
    try {
      const answer = await host.fetch(path, {method, headers, signal: stops.get(id).signal, body: body ? new Blob([Uint8Array.fromBase64(body)]) : undefined});
      tell(JSON.stringify([id, answer.status]));
      for await (const part of answer.body ?? []) tell(JSON.stringify([id, part.toBase64()]));
      tell(JSON.stringify([id, true]));
    } catch {
      tell(JSON.stringify([id, false]));
    }
    stops.delete(id);
  };
})"""


class Browser:
    def __init__(self, profile):
        (its_in, orders), (self.answers, its_out) = os.pipe(), os.pipe()
        ends = [fcntl.fcntl(fd, fcntl.F_DUPFD, 20) for fd in (its_in, its_out)]
        for name in ("SingletonLock", "SingletonSocket"):
            with contextlib.suppress(FileNotFoundError):
                os.unlink(f"{profile}/{name}")
        self.process = subprocess.Popen(
            ["bash", "-c", f'exec "$@" 3<&{ends[0]} 4>&{ends[1]}', "-", "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run", "--disable-breakpad",
             "--disable-background-networking", "--disable-component-update", "--remote-debugging-pipe", "--window-size=360,700", f"--user-data-dir={profile}"],
            pass_fds=ends, env={**os.environ, "TMPDIR": os.getcwd()}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.orders, self.writing, self.ids, self.waiting, self.session = open(orders, "wb"), threading.Lock(), itertools.count(1), {}, {}
        threading.Thread(target=self.listen, daemon=True).start()
        target = self.ask("Target.createTarget", url="about:blank")["targetId"]
        self.session = {"sessionId": self.ask("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]}

    def listen(self):
        unread = b""
        while more := os.read(self.answers, 1 << 20):
            *lines, unread = (unread + more).split(b"\0")
            for message in map(json.loads, lines):
                told = message.get("method") == "Runtime.bindingCalled"
                number, what = json.loads(message["params"]["payload"]) if told else (message.get("id"), message.get("result", {}))
                if waiter := self.waiting.get(number):
                    waiter.put(what)

    @contextlib.contextmanager
    def waiter(self):
        self.waiting[number := next(self.ids)] = queue.Queue()
        try:
            yield number, self.waiting[number]
        finally:
            del self.waiting[number]

    def ask(self, method, **params):
        with self.waiter() as (number, answers):
            with self.writing:
                self.orders.write(json.dumps({"id": number, "method": method, "params": params, **self.session}).encode() + b"\0"), self.orders.flush()
            return answers.get()

    def evaluate(self, expression):
        return self.ask("Runtime.evaluate", expression=expression, awaitPromise=True, returnByValue=True).get("result", {}).get("value")


class Call(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def pass_on(self):
        body, self.close_connection = base64.b64encode(self.rfile.read(int(self.headers.get("Content-Length", 0)))).decode(), True
        with browser.waiter() as (number, parts):
            browser.evaluate(f"void callDevice(...{json.dumps([number, self.command, self.path, self.headers.items(), body])})")
            try:
                if not (status := parts.get()):
                    return
                self.send_response_only(status), self.send_header("Transfer-Encoding", "chunked"), self.end_headers()
                while isinstance(part := parts.get(), str):
                    self.wfile.write(b"%x\r\n%s\r\n" % (len(data := base64.b64decode(part)), data))
                self.wfile.write(b"0\r\n\r\n" * part)  # an answer that broke off has no end
            except OSError:
                browser.evaluate(f"hangUp({number})")

    do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = pass_on


class Pages(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


class Door(socketserver.ThreadingUnixStreamServer):
    daemon_threads, request_queue_size = True, 256


def serve(server):
    threading.Thread(target=server.serve_forever, daemon=True).start()


def serve_site(folder):
    serve(http.server.ThreadingHTTPServer(("127.0.0.1", PORT), functools.partial(Pages, directory=folder)))


if __name__ == "__main__":
    folder, site, link = sys.argv[1:]
    signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
    serve_site(site)
    browser = Browser(os.path.abspath(f"{folder}/profile"))
    browser.ask("Page.navigate", url=link)
    began = time.monotonic()
    while not (shown := browser.evaluate(STEP) or time.monotonic() - began > 180 and f'after three minutes: {browser.evaluate("document.body.innerText")}'):
        time.sleep(0.1)
    browser.ask("Runtime.addBinding", name="tell"), browser.evaluate(CALLS)
    os.makedirs(f"{folder}/local", exist_ok=True)
    with contextlib.suppress(FileNotFoundError):
        os.unlink(f"{folder}/local/api.sock")
    serve(Door(f"{folder}/local/api.sock", Call))
    while shown == "open":
        time.sleep(1)
        shown = browser.evaluate(STEP)
    sys.exit(f"level=ERROR the app says: {shown}")
