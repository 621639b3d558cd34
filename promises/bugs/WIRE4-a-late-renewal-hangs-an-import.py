
import time

from kit.applications import SITES, Broken, day, main, must_cli, write


def trial(net, control):
    """Each reply takes a second longer, as on a large, distant or busy network. The control's bad row has another fault."""
    net.publish("port")
    row = f"{' '.join(SITES)},kessa,48,100,100000"
    book_ = f"id,cover_from,cover_until,sites,place,threshold,payout,limit\nBW/1,{day(-370)},{day(-5)},{row}\nBW/2,{day(-300)},{day(60)},{row}\n"
    must_cli(net, "contract", "import", "port", write(net, "book.csv", book_))
    bad = f"BW/1,{day(-100)},{day(360)}" if control else f"BW/1,{day(-5)},{day(360)}"
    file = write(net, "renewals.csv", f"id,cover_from,cover_until\n{bad}\nBW/2,{day(60)},{day(425)}\n")
    checks = []

    def slow(v):
        def handle(method, path, headers, body):
            time.sleep(0.5)
            reply = net.relay(v, method, path, headers, body)
            if reply and path.startswith("/v1/changes/checks"):
                checks.append(reply[0])
            time.sleep(0.5)
            return reply

        return net.serve(handle)

    code, out, err = net.cli("contract", "import", "port", file, "--update", "--timeout", "45s", nodes=[slow(v) for v in range(4)])
    print(f"exit {code}: {out} {err}")
    if "row 2" in err:
        return False, f"the bad row was named, after {len(checks)} checks"
    if checks.count(200) < 8:
        raise Broken(f"the nodes answered only {checks}")
    return True, f"the nodes answered {checks.count(200)} checks with 200, and the command named no row: {err}"


main(trial)
