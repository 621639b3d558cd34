"""The same template, page, params and dates of cover go to `contract try` and to a network."""

import json
import os

from kit.policies import main, need


async def test(n, control):
    source, gauge = open("examples/books/rain.yaml").read(), "date,mm\n2025-01-01,40\n"
    params = {"zone": "UTC" if control else "Europe/Paris", "mm": 25, "payout": 100, "limit": 300}
    cases = {"params": params, "cover": {"from": "2025-01-01"}, "cases": [{"name": "the first day", "args": {"day": "2025-01-01"}}]}
    for name, text in {"rain.yaml": source, "cases/rain.yaml": json.dumps(cases), "pages/gauge.example/daily.csv": gauge}.items():
        os.makedirs(os.path.dirname(path := os.path.join(n.directory, name)), exist_ok=True)
        with open(path, "w") as file:
            file.write(text)
    code, out = await n.command("contract", "try", "rain.yaml", "--json")
    if code == 2:
        return False, "try refused the cover: " + out[:200]
    report = json.loads(out)
    tried = (report["cases"] if isinstance(report, dict) and "cases" in report else report)[0]["result"]
    await n.publish(source)
    await n.tell({"pages": {"http://gauge.example/daily.csv": ["text/csv", gauge]}})
    code, out = await n.cli("payer", "contract", "create", "rain_cover", "paris", json.dumps(params), "--cover-from", "2025-01-01")
    need(code == 0, out)
    real = await n.decide("payer", "paris", {"day": "2025-01-01"})
    return (tried["outcome"], tried.get("paid", 0)) != (
        real["outcome"],
        real["paid"],
    ), f"for the first day of cover in {params['zone']}, try says {tried['outcome']}, paid {tried.get('paid', 0)}, and the network says {real['outcome']}, paid {real['paid']}"


main(test)
