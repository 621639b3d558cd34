import json

from kit.commands import article, main


def test(r):
    r.found()
    r.policy("p")

    def claim(key, sentence):
        r.mock.pages["/port/kessa/latest"] = article(sentence)
        q = json.loads(r.acme("ask", "p", "--key", key, "--wait", "final", "--json"))
        print(key, q["outcome"], "award", q["award"], "paid", q["paid"], q.get("note", ""), json.dumps(q["answer"]["began"]))
        return q

    exact = "The port closed on 2025-03-20T10:00:00Z for 53 hours."
    first = claim("first", exact if r.control else "The port closed in 2025-03 for 53 hours.")
    second, third = claim("second", exact), claim("third", exact)
    if first["paid"] != 5000 or second["answer"] != third["answer"]:
        raise RuntimeError("the claims did not get the answers that were set up")
    saw = f"two claims with one exact answer are each paid {second['paid']} and {third['paid']}, and are {second['outcome']} and then {third['outcome']}"
    return second["outcome"] != third["outcome"] and third["paid"] == 0, saw


main(test)
