import os

from kit.commands import main


def test(r):
    end = "2099-12-31" if r.control else "9999-12-31"
    template = os.path.join(r.checkout, "examples/books/rain.yaml")
    head = "id,cover_from,cover_until,zone,mm,payout,limit\n"
    r.write("book.csv", head + f"A,2025-01-01,{end},America/New_York,25,100,300\n")
    r.write("short.csv", head + "B,2025-01-01,2090-12-31,America/New_York,25,100,300\n")
    r.write("longer.csv", f"id,cover_until\nB,{end}\n")
    r.dev()
    r.run("contract", "publish", template)
    r.run("contract", "import", "rain_cover", "short.csv")
    if r.attempt("contract", "import", "rain_cover", "book.csv").returncode:
        return False, "the import refuses the date too"
    tries = {
        "backtest": r.attempt("contract", "backtest", template, "--book", "book.csv", "--from", "2025-01-01", "--until", "2025-12-31"),
        "import --update": r.attempt("contract", "import", "rain_cover", "longer.csv", "--update"),
    }
    failed = [f"{name} fails: {done.stderr.strip().splitlines()[-1].strip()[-110:]}" for name, done in tries.items() if done.returncode]
    return bool(failed), f"import takes the last day {end}, and " + ("; ".join(failed) or "so do backtest and import --update")


main(test)
