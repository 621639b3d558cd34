# mypy: disable-error-code="index"
import re

from kit.commands import main


def test(r):
    r.found()
    r.init("eli", 4)
    leaver = "dia" if r.control else "ada"
    charter = r.run("change", "propose", "swap", "--dir", "ben", "--add", "eli/eli.card", "--remove", leaver).split()[-1]
    joins = {n: r.start(n + ".change", "change", "join", "swap", "--dir", n, "--charter", charter) for n in r.names + ["eli"]}
    if joins["eli"].wait(90):
        raise RuntimeError("the newcomer could not join")
    r.up("eli")
    if any(p.wait(90) for p in joins.values()) or r.nodes[leaver].wait(90) != 6:
        raise RuntimeError("the change failed, or the leaver did not stop with the code 6")
    report = r.attempt("doctor", "--dir", "ada", "--url", "http://harbour-times.example/port/kessa/latest").stdout
    said = " ".join(re.search(r"^\w+ +share .*(\n +fix.*)?", report, re.M)[0].split())
    return "change join" in said, f"ada {'stays' if r.control else 'was removed, and stopped with the code 6'}; doctor says: {said}"


main(test)
