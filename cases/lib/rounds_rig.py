"""roster3_rig.py, with phones that have three bridges each and a radio, and with two name servers."""
from roster3_rig import *
from reports3_rig import Sites, SITES
from concurrent.futures import ThreadPoolExecutor
import re

SECOND_SERVER = "10.9.0.2"
ignored = set()  # the addresses to which the first name server gives no answer
later = {}  # a phone -> the round trip and the rate with which its radio comes back, if those change


def each(do, names):
    with ThreadPoolExecutor(len(names)) as pool:
        return dict(zip(names, pool.map(do, names)))


def answer_names(at):
    port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    port.bind((at, 53))
    while True:
        query, asker = port.recvfrom(1500)
        end, site = query.index(0, 12), query[13:13 + query[12]].decode()
        found = [socket.inet_aton(ip[site])] if site in SITES and query[end + 2] == 1 else []
        reply = query[:2] + bytes([0x81, 0x80, 0, 1, 0, len(found), 0, 0, 0, 0]) + query[12:end + 5]
        if at != HUB or asker[0] not in ignored:
            port.sendto(reply + b"".join(bytes([0xc0, 12, 0, 1, 0, 1, 0, 0, 1, 0, 0, 4]) + a for a in found), asker)


def bridged(radios):
    """Returns the network, in which all phones are connected directly, and each phone's bridges in its own order."""
    net = Field(1, list(radios))
    sites = Sites(net)
    (WORK / "dealt.csv").write_text("name\n" + "".join(f"{name}\n" for name in radios))
    sites.ops("deal", "dealt.csv", "--out", "links")
    (WORK / "hosts").write_text("127.0.0.1 localhost\n")
    (WORK / "resolv.conf").write_text(f"nameserver {HUB}\nnameserver {SECOND_SERVER}\n")
    sh(f"ip addr add {SECOND_SERVER}/32 dev lo; mount --bind {WORK}/resolv.conf /etc/resolv.conf")  # in this run's own namespaces
    for at in (HUB, SECOND_SERVER):
        threading.Thread(target=answer_names, args=(at,), daemon=True).start()
    for name, radio in radios.items():
        behind(name, radio)

    def begin(name):
        need(command(name, "bridge", "add", (WORK / "links" / f"{name}.txt").read_text().strip())[0] == 0, "set-up: no bridges")
        order = re.findall(r"(\w+)\.example\.test", command(name, "bridge")[1])
        need(len(order) == 3, f"set-up: {name} has the bridges {order}")
        daemon(name, patience=90)
        return order
    return net, each(begin, radios)


def block_after_break(net, radios, limit=100):
    """Cuts the radios for 45 s or more, blocks the relays and publishes a roster. Returns how long each phone then needs for it."""
    net.plan("--valid-for", "7d")
    time.sleep(5)
    for radio in radios.values():
        radio.up = False
    cut(radios, net.seated())
    need(net.publish()[0] == 0, "set-up: not published")

    def come_back(name):
        time.sleep(45 + 7 * list(radios).index(name))
        radios[name].rtt_ms, radios[name].kbit = later.get(name, (radios[name].rtt_ms, radios[name].kbit))
        radios[name].up = True
        return times([name], 2, limit)[name]
    return each(come_back, radios)
