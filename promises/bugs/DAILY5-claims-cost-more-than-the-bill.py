# mypy: disable-error-code="index, misc"
import json
import re
import time

from kit.commands import PORT, article, main


def test(r):
    r.found()
    r.policy("p")
    if not r.control:
        r.mock.model_status["m0"] = 401  # One operator's key has expired, so its model spends nothing.
    for n in range(14):
        r.mock.pages["/port/kessa/latest"] = article(f"The port closed on 2025-06-01T10:00:00Z for 53 hours. Some {1000 + n} boxes waited.")
        r.acme("ask", "p", "--wait", "accepted")
    r.until("the claims", lambda: not r.acme("questions", "--status", "open", "--json").strip())
    time.sleep(6)
    claims = json.loads(r.acme("questions", "--totals", "--json"))["tokens"]["input"]
    bill = int(re.search(r"in all +(\d+)", r.acme("app", "spending"))[1])
    spent = sum(int(float(re.search(r"^tallyhall_model_input_tokens_total (\S+)", r.get(PORT + 20 + i, "/metrics")[1], re.M)[1])) for i in range(4))
    return claims > 1.15 * spent, f"input tokens: the models spent {spent}, the bill is {bill}, and the 14 claims add up to {claims} ({100 * claims / spent:.0f}%)"


main(test)
